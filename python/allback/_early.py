"""Tells whether a module that was imported before `allback` may have been edited since.

Python keeps neither a module's text nor the time of its import. So a file that has changed since
the process began is in doubt, unless something shows that the module was loaded from what it has now.
"""

import __future__

import ast
import builtins
import functools
import importlib.util
import marshal
import os
import sys
import time
import traceback
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

# Among a process's flags: it was forked, and runs its parent's program.
FORKED = 0x40
# The values that nothing can have changed in place.
SCALARS = bool, int, float, complex, str, bytes, type(None)
MISSING = object()
# Where Python's own decorators keep the functions that they are given.
WRAPPED = {
    staticmethod: ["__func__"],
    classmethod: ["__func__"],
    property: ["fget", "fset", "fdel"],
    functools.cached_property: ["func"],
    type(functools.cache(len)): ["__wrapped__"],
    FunctionType: ["__wrapped__"],
}


def is_in_doubt(module: ModuleType, file: str, text: bytes) -> bool:
    """Whether `module` may have been loaded from something else than `text`, which is in its `file`."""
    # A time that is yet to come is from another machine's clock, and says nothing.
    if not _began_at() < os.stat(file).st_ctime_ns <= time.time_ns():
        return False
    if file.endswith(".so"):
        # The name of a file that has been replaced is followed by "(deleted)".
        name = b" %b\n" % os.fsencode(os.path.realpath(file))
        return name not in Path("/proc/self/maps").read_bytes()
    # Whatever goes wrong, nothing has been shown.
    with suppress(Exception):
        code = compile(text, file, "exec", dont_inherit=True)
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if (frame.f_code.co_name, frame.f_code.co_filename) == ("<module>", file):
                return frame.f_code != code
        if not set(_codes_in(vars(module), file)) <= set(_nested(code)):
            return True
        findings = set(_compare(vars(module), text, file))
        # Bytecode is enough only where nothing speaks against it, since it may be another process's.
        is_cached = _is_cached(module, code)
        return False in findings | {is_cached} or (None in findings and not is_cached)
    return True


def has_replaced(folder: Path, libraries: Iterable[str]) -> bool:
    """Whether this process has loaded one of them from a file that is no longer there."""
    maps = Path("/proc/self/maps").read_bytes()
    files = (os.fsencode((folder / it).resolve()) for it in libraries)
    return any(b" %b (deleted)\n" % it in maps for it in files)


def _is_cached(module: ModuleType, code: CodeType) -> bool | None:
    """Whether this is the bytecode that an import of it has left, if that has left any."""
    cached = vars(module).get("__cached__")
    if sys.dont_write_bytecode or not cached or not os.path.exists(cached):
        return None
    return bool(marshal.loads(Path(cached).read_bytes()[16:]) == code)


def _nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _nested(inner)


def _codes_in(names: Any, file: str, *, is_class: bool = False) -> Iterator[CodeType]:
    """Those from `file` of the functions among `names`, and of their classes' methods."""
    for value in list(names.values()):
        if type(value) in WRAPPED:
            inner = (getattr(value, name, None) for name in WRAPPED[type(value)])
            codes = (it.__code__ for it in (value, *inner) if type(it) is FunctionType)
            yield from (code for code in codes if code.co_filename == file)
        elif issubclass(type(value), type) and not is_class:
            yield from _codes_in(vars(value), file, is_class=True)


def _compare(loaded: dict[str, Any], text: bytes, file: str) -> Iterator[bool | None]:
    """Runs what has no effects in `text` anew. It says whether each name is the same, or else `None`."""

    def imported(name: str, _: Any, __: Any, parts: Any, level: int) -> ModuleType:
        name = importlib.util.resolve_name("." * level + name, loaded["__package__"])
        return sys.modules[name if parts else name.partition(".")[0]]

    given = {name: loaded[name] for name in ("__name__", "__package__", "__file__")}
    anew = given | {"__builtins__": vars(builtins) | {"__import__": imported}}
    flags = 0
    for node in ast.parse(text).body:
        guard = isinstance(node, ast.If) and not node.orelse and ast.unparse(node.test)
        if guard == "__name__ == '__main__'" and given["__name__"] != "__main__":
            continue
        with suppress(Exception):
            if _is_plain(node):
                code = compile(ast.Module([node], []), file, "exec", flags, dont_inherit=True)
                flags |= code.co_flags & __future__.annotations.compiler_flag
                exec(code, anew)  # noqa: S102
                continue
        # It may have changed anything that it names.
        for inner in ast.walk(node):
            for field in "id", "name", "asname":
                anew.pop(getattr(inner, field, ""), None)
        yield None
    for name in {*anew, *loaded} - {"__builtins__", "__doc__"}:
        if name in anew:
            yield _is_same(anew[name], loaded.get(name, MISSING))
        elif not name.startswith("__") and f"{given['__name__']}.{name}" not in sys.modules:
            yield None


def _is_plain(node: ast.AST) -> bool:
    """Whether running it only binds names."""
    match node:
        case ast.FunctionDef(decorator_list=[]):
            return _is_plain(node.args) and (not node.returns or _is_plain(node.returns))
        case ast.ClassDef(bases=[], keywords=[], decorator_list=[]):
            return all(map(_is_plain, node.body))
        case ast.Call() | ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
            return False
        case ast.comprehension() | ast.Starred():
            # It may use up another module's iterator.
            return False
    kinds = ast.Import | ast.ImportFrom | ast.Assign | ast.AnnAssign | ast.Expr | ast.Pass
    is_allowed = isinstance(node, kinds) or not isinstance(node, ast.stmt)
    return is_allowed and all(map(_is_plain, ast.iter_child_nodes(node)))


def _is_same(new: Any, old: Any) -> bool | None:
    """`None` if it cannot tell, or if the program may have changed `old` in place."""
    kind = type(new)
    if new is old or kind is not type(old) or kind in SCALARS:
        return new is old or (kind is type(old) and repr(new) == repr(old))
    if kind is FunctionType:
        fields = "__defaults__", "__kwdefaults__"
        new, old = ((it.__code__, *(getattr(it, name) for name in fields)) for it in (new, old))
        return new[0] == old[0] and _is_same(new[1:], old[1:])
    if kind is tuple:
        findings = {len(new) == len(old), *map(_is_same, new, old)}
        return False if False in findings else None if None in findings else True
    if kind is type:
        made = "__dict__", "__weakref__", "__firstlineno__"
        new, old = ([it for it in vars(cls).items() if it[0] not in made] for cls in (new, old))
    elif kind is dict:
        new, old = [*new.items()], [*old.items()]
    elif kind is set:
        new, old = sorted(new, key=repr), sorted(old, key=repr)
    elif kind is not list:
        return None
    return (len(new) == len(old) and all(map(_is_same, new, old))) or None


def _began_at() -> int:
    """A time just after the start of this process, or of the one whose modules it has inherited."""
    age, pid = time.thread_time_ns(), "self"
    with suppress(OSError):
        while True:
            fields = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()
            # The start is rounded down to a tick.
            began = (int(fields[19]) + 1) * 10**9 // os.sysconf("SC_CLK_TCK")
            age = max(age, time.clock_gettime_ns(time.CLOCK_BOOTTIME) - began)
            if not int(fields[6]) & FORKED or fields[1] == b"1":
                break
            pid = fields[1].decode()
    return time.time_ns() - age
