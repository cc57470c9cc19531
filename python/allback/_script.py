"""What a script has set in the user's modules, and its command line, which its jobs must have too.

A script's modules are not watched as a notebook's are. Only plain data counts, in the variables
that the script's own text assigns to or adds to, or gives to a function that does nothing but set them.
"""

from __future__ import annotations

import ast
import enum
import functools
import hashlib
import importlib
import pickle
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path, PurePath
from types import FunctionType, ModuleType
from typing import Any, cast

from . import _modules, _sources
from ._by_value import SCALARS

# Names the descriptor from which a `LocalCluster`'s workers read the script's command line.
ARGUMENTS = "ALLBACK_PYTHON_ARGUMENTS"
# The variable in which a worker tells shipped programs its folder, and then its `sys.path`.
HOME = "ALLBACK_PYTHON_HOME"
READERS = {"argv", "parse_args", "parse_known_args"}
ADDERS = {"append", "extend", "insert", "add", "update"}
# Code that has none of these reads only the variables that it names.
LOOKERS = "getattr", "attrgetter", "getmembers", "vars", "globals", "__dict__", "eval", "exec"
# Stands for a variable's name where the script calls a function, which may be a setter.
CALL = "()"

# A module, a variable, its value, and whether that is still the object which the import has made.
Setting = tuple[str, str, Any, bool]

# By module and variable: the identity and the digest of what the import has left there.
_imported: dict[str, dict[str, tuple[int, bytes | None]]] = {}


def note(module: str, *, is_early: bool = False) -> None:
    """After its import. One that came before this package's may have been changed already."""
    if _sources.is_pinned or _modules.is_shipped or module == "__main__":
        return
    with suppress(Exception):
        loaded = sys.modules[module]
        if type(loaded) is ModuleType and _sources.is_users(variables := vars(loaded)):
            written = _written(is_imported=False)
            called = (variables.get(path[-1]) for path, name in written if name == CALL)
            names = {name for _, name in written}.union(*map(_set_by, called)) & variables.keys()
            noted = _imported[module] = {
                it: (id(variables[it]), _digest(variables[it])) for it in names
            }
            if is_early and names:
                for name, value in _literals(_tree(_text_of(variables["__file__"])), names):
                    noted[name] = noted[name][0], _digest(value)


def settings(modules: Iterable[str], is_imported: bool) -> list[Setting]:
    """What a worker that has imported these modules by itself would lack."""
    main, written = vars(sys.modules["__main__"]), set[tuple[str, str]]()
    for (first, *rest), name in _written(is_imported=is_imported) if _imported else ():
        owner = main.get(first, sys.modules.get(first))
        for part in rest:
            owner = vars(owner).get(part) if type(owner) is ModuleType else None
        if name == CALL:
            written |= {(cast(FunctionType, owner).__module__, it) for it in _set_by(owner)}
        elif type(owner) is ModuleType:
            written.add((owner.__name__, name))
    written = {it for it in written if it[0] in _imported and it[0] in sys.modules}
    used = {it.module for it in _sources.closure(modules)} if written else ()
    found: list[Setting] = []
    for module, name in sorted(written):
        if module in used and name in (variables := vars(sys.modules[module])):
            value = variables[name]
            identity, digest = _imported[module].get(name, (None, None))
            if _digest(value) not in (None, digest) and not _goes_with_an_object(variables, name):
                found.append((module, name, value, identity == id(value)))
    return found


def is_named(name: str, modules: Iterable[str]) -> bool:
    """Whether their files may read a variable. Its definition does not count."""
    words = "|".join([name, *LOOKERS])
    pattern = re.compile(rf"(?!^{name} *[:=])\b({words})\b", re.MULTILINE)
    return any(pattern.search(it.text.decode(errors="replace")) for it in _sources.closure(modules))


def _goes_with_an_object(variables: dict[str, Any], name: str) -> bool:
    """Whether a function sets it along with what cannot travel. It may say that that has been made."""
    nodes = ast.walk(_tree(_text_of(variables.get("__file__") or "")))
    return any(
        name in (names := _globals_of(it))
        and not all(is_plain(variables.get(other)) for other in names - {name})
        for it in nodes
        if isinstance(it, ast.FunctionDef)
    )


def _globals_of(function: ast.FunctionDef) -> set[str]:
    return {name for it in ast.walk(function) if isinstance(it, ast.Global) for name in it.names}


def _set_by(function: object) -> set[str]:
    """The variables of its module, if it is the user's and only sets those to its arguments."""
    if type(function) is not FunctionType or not _sources.is_users(function.__globals__):
        return set()
    return _setters(function.__globals__["__file__"]).get(function.__qualname__, set())


@functools.cache
def _setters(file: str) -> dict[str, set[str]]:
    def only_sets(statement: ast.stmt, function: ast.FunctionDef) -> bool:
        match statement:
            case ast.Assign(targets=[ast.Name() | ast.Tuple() as target], value=value):
                given = {it.arg for it in ast.walk(function.args) if isinstance(it, ast.arg)}
                return _names(target) <= _globals_of(function) and _names(value) <= given
            case ast.Global() | ast.Expr(value=ast.Constant()):
                return True
        return False

    body = _tree(text).body if b"global" in (text := _text_of(file)) else []
    functions = (it for it in body if isinstance(it, ast.FunctionDef))
    return {f.name: _globals_of(f) for f in functions if all(only_sets(it, f) for it in f.body)}


def _names(node: ast.expr) -> set[str | None]:
    """Of a name or a tuple of them. Anything else is `None`."""
    return {getattr(it, "id", None) for it in (node.elts if type(node) is ast.Tuple else [node])}


def apply(settings: list[Setting]) -> None:
    """In a worker."""
    for module, name, value, is_in_place in settings:
        variables = vars(importlib.import_module(module))
        own: Any = variables.get(name)
        # Other modules may have it by its name.
        if is_in_place and type(own) is type(value) and type(own) in (list, dict, set):
            own.clear()
            (own.extend if type(own) is list else own.update)(value)
        else:
            variables[name] = value


def arguments(sources: Iterable[_sources.Source]) -> list[str] | None:
    """The script's, if the import of one of these may read them."""
    own = [it for it in sources if not (it.is_installed or it.is_compiled)]
    script = _sources.of("__main__")
    if not script or not any(_reads_arguments(it.text) for it in own):
        return None
    is_imported = any(it.path == script.path for it in own)
    if (("sys",), "argv") in _written(is_imported=is_imported):
        return sys.argv[1:]
    # As they were given, since an import that has taken some away does so again.
    for index, word in enumerate(sys.orig_argv[1:], 1):
        if word in (*sys.argv[:1], script.module):
            return sys.orig_argv[index + 1 :]
        if not word.startswith("-"):
            break
    return sys.argv[1:]


@functools.lru_cache(1024)
def _reads_arguments(text: bytes) -> bool:
    if not any(it.encode() in text for it in READERS):
        return False
    names = (getattr(it, "attr", None) or getattr(it, "id", None) for it in _run_by_import(text))
    return not READERS.isdisjoint(names)


@functools.lru_cache(64)
def _tree(text: bytes) -> ast.Module:
    with suppress(SyntaxError, ValueError, RecursionError):
        return ast.parse(text)
    return ast.Module([], [])


def _run_by_import(text: bytes, *, with_tasks: bool = False) -> list[ast.AST]:
    """Its top without the main block, and the functions that that calls by their names."""
    functions = {it.name: it for it in _tree(text).body if isinstance(it, ast.FunctionDef)}
    nodes: list[ast.AST] = [_tree(text)]
    for node in nodes:
        match node:
            case ast.If(test=test) if _is_guard(test):
                nodes += node.orelse
            case ast.FunctionDef(decorator_list=marks) if with_tasks and any(map(_is_task, marks)):
                nodes += [node.args, *node.body]
            case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.Lambda():
                nodes.append(node.args)
            case ast.Call(func=ast.Name(id=name)) if name in functions:
                nodes += [*functions.pop(name).body, *ast.iter_child_nodes(node)]
            case _:
                nodes += ast.iter_child_nodes(node)
    return nodes


def _is_guard(test: ast.expr) -> bool:
    if isinstance(test, ast.BoolOp):
        return isinstance(test.op, ast.And) and any(map(_is_guard, test.values))
    match test:
        case ast.Compare(left=left, ops=[ast.Eq()], comparators=[right]):
            return ("__name__",) in (_path(left), _path(right))
    return False


def _is_task(decorator: ast.expr) -> bool:
    return _path(decorator.func if isinstance(decorator, ast.Call) else decorator)[-1] == "task"


def _written(*, is_imported: bool) -> set[tuple[tuple[str, ...], str]]:
    """The attributes that the script changes, after their owners' names. Not those that a worker does."""
    file = vars(sys.modules["__main__"]).get("__file__")
    return _written_in(_text_of(file), is_imported) if type(file) is str else set()


@functools.cache
def _text_of(file: str) -> bytes:
    """Not by `_sources`, to which a script that it has met before its first task is one that runs again."""
    with suppress(OSError):
        return Path(file).read_bytes() if Path(file).is_file() else b""
    return b""


@functools.lru_cache(64)
def _written_in(text: bytes, is_imported: bool) -> set[tuple[tuple[str, ...], str]]:
    found, repeated = set(), {*_run_by_import(text, with_tasks=True)} if is_imported else ()
    for node in (it for it in ast.walk(_tree(text)) if it not in repeated):
        changed: ast.AST
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                changed = node
            case ast.Call(func=ast.Attribute(attr=method, value=value)) if method in ADDERS:
                changed = value
            case ast.Call(func=ast.Name() | ast.Attribute() as function):
                found.add((_path(function), CALL))
                continue
            case _:
                continue
        while isinstance(changed, ast.Subscript):
            changed = changed.value
        if isinstance(changed, ast.Attribute):
            found.add((_path(changed.value), changed.attr))
    return found


def _path(node: ast.expr) -> tuple[str, ...]:
    path: tuple[str, ...] = ()
    while isinstance(node, ast.Attribute):
        path, node = (node.attr, *path), node.value
    return getattr(node, "id", ""), *path


def _literals(tree: ast.Module, names: set[str]) -> Iterator[tuple[str, object]]:
    """Those of these variables that are assigned just once, and a number or a text."""
    stored = [it.id for it in ast.walk(tree) if type(it) is ast.Name and type(it.ctx) is ast.Store]
    for statement in tree.body:
        match statement:
            case (
                ast.Assign(targets=[ast.Name(id=name)], value=ast.Constant(value=value))
                | ast.AnnAssign(target=ast.Name(id=name), value=ast.Constant(value=value))
            ) if name in names and stored.count(name) == 1:
                yield name, value


def _digest(value: object) -> bytes | None:
    """Only plain data has one."""
    if not is_plain(value):
        return None
    hash = hashlib.sha256()
    pickler = pickle.Pickler(type("File", (), {"write": hash.update})())
    # Otherwise it would show which parts are the same object.
    pickler.fast = True
    pickler.dump(value)
    return hash.digest()


def is_plain(value: Any, depth: int = 8) -> bool:
    kind = type(value)
    # A metaclass's `==` may raise.
    if type(kind) is not type and not issubclass(kind, enum.Enum):
        return False
    if kind in (list, tuple, set, frozenset, dict):
        parts = [*value, *value.values()] if kind is dict else value
        is_flat = {*map(id, map(type, parts))}.issubset(map(id, SCALARS))
        return depth > 0 and (is_flat or all(is_plain(it, depth - 1) for it in parts))
    if kind is getattr(sys.modules.get("argparse"), "Namespace", None):
        return is_plain(vars(value), depth)
    if issubclass(kind, PurePath | enum.Enum):
        home = sys.modules.get(kind.__module__) if kind.__module__ != "__main__" else None
        return getattr(home, kind.__qualname__, None) is kind
    return kind in SCALARS
