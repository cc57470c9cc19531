"""What the user's texts do with each name. `_settings` looks for assignments there, and `_effects` for all the rest."""

from __future__ import annotations

import ast
import builtins
import functools
import linecache
import os
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, NamedTuple

from ._modules import Imports

# `(".", name)` for an attribute, `("[", key)` for an item, and `("?", None)` for a computed one.
Step = tuple[str, Any]
Chain = tuple[str, tuple[Step, ...]]
# A value is `given` to code that may change it. A `patch` is spelt in a call, as `"math.pi"` or `math, "pi"`.
# An `update` is a key of `os.environ.update`.
Kind = Literal["store", "call", "read", "given", "patch", "update"]
DOTTED = re.compile(r"[A-Za-z_]\w*(\.\w+)+")
# These change none of their arguments.
READERS = frozenset(dir(builtins)) - {"setattr", "delattr", "vars"}
RUNNERS = "exec", "run_cell_magic", "run_line_magic"


class Use(NamedTuple):
    """A name with what follows it, as in `mp.dps`."""

    name: str
    steps: tuple[Step, ...]
    kind: Kind
    # What an import in the same text gives that name, as in `mpmath.mp`.
    origin: str
    line: int
    # Whether an import of the text runs the statement.
    is_at_top: bool
    # The names that lead to it: its function's, `.name` for a method, or those that a statement at the top fills.
    owners: tuple[str, ...]
    # Whether its function has a decorator, which may have handed that to anyone.
    is_decorated: bool

    def __str__(self) -> str:
        return shown(self.name, self.steps)

    @property
    def last(self) -> object:
        return self.steps[-1][1] if self.steps else self.name

    def start(self, space: dict[str, Any]) -> tuple[Any, list[Step]]:
        """The object that it begins with in a module of these variables, or None, and the steps from there."""
        if self.name in space:
            return space[self.name], [*self.steps]
        top, *names = self.origin.split(".")
        return sys.modules.get(top), [*((".", name) for name in names), *self.steps]


class _Where(NamedTuple):
    is_at_top: bool = True
    owners: tuple[str, ...] = ()
    is_decorated: bool = False
    # The class whose body it is.
    cls: str = ""
    locals: frozenset[str] = frozenset()


def texts(imports: Imports) -> Iterator[tuple[str, str | bytes]]:
    """Those of the user's modules, script and cells, each with its module."""
    for module, file in (imports.files | imports.typed_in).items():
        if isinstance(file, str) and not file.endswith((".so", ".pyc")):
            with suppress(OSError):
                yield module, Path(file).read_bytes()
    if "__main__" in imports.typed_in:
        for name, entry in [*linecache.cache.items()]:
            if len(entry) == 4 and entry[1] is None and not os.path.exists(name):
                yield "__main__", "".join(entry[2])
        if sys.argv[:1] == ["-c"] and "-c" in sys.orig_argv:
            yield "__main__", sys.orig_argv[sys.orig_argv.index("-c") + 1]


@functools.lru_cache(1 << 12)
def uses(text: str | bytes) -> list[Use]:
    """A text that cannot be read may do anything, as `exec` may."""
    try:
        tree = ast.parse(text)
    except (SyntaxError, ValueError, RecursionError):
        tree = ast.parse("exec()")
    # Two functions may import different things under one name.
    origins: set[tuple[str, str]] = set()
    aliases: dict[tuple[tuple[str, ...], str], list[Chain]] = {}
    found: list[tuple[Chain, Kind, int, _Where]] = []
    unread: list[tuple[ast.AST, _Where, Kind]] = [(tree, _Where(), "read")]
    for node, where, kind in unread:
        inner: list[tuple[ast.AST, Kind]] = [(it, "read") for it in ast.iter_child_nodes(node)]
        line = getattr(node, "lineno", 0)
        match node:
            case ast.Name(ctx=ast.Load()) | ast.Attribute() | ast.Subscript():
                chain, parts = _chain(node)
                kind = kind if isinstance(node.ctx, ast.Load) else "store"
                if isinstance(node.ctx, ast.Del):
                    # No value shows what it has done.
                    chain = chain[0], (*chain[1], ("?", None))
                found.append((chain, kind, line, where))
                inner = [(it, "read") for it in parts]
            case ast.Import(names):
                origins |= {(it.asname or it.name, it.name) for it in names}
                origins |= {(top, top) for it in names if (top := it.name.partition(".")[0])}
            case ast.ImportFrom(str(module), names):
                origins |= {(it.asname or it.name, f"{module}.{it.name}") for it in names}
            case ast.Call(function, given):
                spelt = [*_spelt_in(node)]
                found += ((*it, line, where) for it in spelt)
                how: Kind = "read" if getattr(function, "id", "") in READERS else "given"
                unread.append((function, where, "call"))
                inner = [(it, how) for it in [*given, *(it.value for it in node.keywords)]]
                inner += ((it, "read") for it in _code_in(node))
                # It is known what becomes of a holder whose attribute is spelt.
                if spelt and given:
                    inner[:1] = [] if spelt[0][1] == "store" else [(given[0], "read")]
            case ast.Tuple() | ast.List() | ast.Set() | ast.Dict():
                inner = [(it, "given") for it, _ in inner]
            case ast.FunctionDef(name) | ast.AsyncFunctionDef(name):
                owners = (f".{name}", f"{where.cls}.*") if where.cls else (name,)
                owners = (where.cls,) if where.cls and name.startswith("__") else owners
                is_decorated = bool(node.decorator_list) and not where.cls
                own = _Where(False, owners, is_decorated)
                # A function that is made as code runs is as good as called by that.
                own = own if where.is_at_top or not where.owners else where
                body = own._replace(locals=_locals_of(node))
                unread += ((it, body, "read") for it in node.body)
                unread += ((it, own, "read") for it in node.args.defaults)
                unread += ((it, where, "call") for it in node.decorator_list)
                inner = []
            case ast.ClassDef(name) if where.is_at_top or not where.owners:
                own = where._replace(cls=name, owners=(name,) * where.is_at_top)
                unread += ((it, own, "read") for it in node.body)
                inner = [(it, "read") for it in [*node.bases, *node.decorator_list]]
            case ast.Lambda():
                where = where._replace(is_at_top=False)
            case ast.If(test) if any(getattr(it, "id", "") == "__name__" for it in ast.walk(test)):
                where = where._replace(is_at_top=False, owners=where.owners * (not where.is_at_top))
            case ast.Assign([target, *_]) | ast.AnnAssign(target) | ast.AugAssign(target):
                if isinstance(node.value, ast.Name | ast.Attribute) and type(target) is ast.Name:
                    aliases.setdefault((where.owners, target.id), []).append(_chain(node.value)[0])
                where = _filling(target, where)
            case ast.Expr(ast.Call(ast.Attribute(holder))):
                where = _filling(holder, where)
        unread += ((it, where, how) for it, how in inner)
    imported: dict[str, list[str]] = {}
    for name, origin in sorted(origins):
        imported.setdefault(name, []).append(origin)
    return [
        Use(name, (*way, *steps), kind, origin, line, *where[:3])
        for (own_name, steps), kind, line, where in found
        for start, way in [(own_name, ()), *aliases.get((where.owners, own_name), ())]
        for name in ["" if start in where.locals else start]
        for origin in imported.get(name, [name * (kind == "patch")])
    ]


@functools.lru_cache(1 << 12)
def stores(text: str | bytes) -> list[Use]:
    """Its assignments whose targets are written out."""
    found = (it for it in uses(text) if it.kind == "store")
    return [it for it in found if all(kind != "?" for kind, _ in it.steps)]


def variables_set(text: str | bytes) -> Iterator[tuple[str, bool]]:
    """The variables of the environment that it may set, and whether its import does so."""
    for it in uses(text) if "environ" in os.fsdecode(text) else ():
        match (".", it.name), *it.steps:
            case *_, (".", "environ"), ("[", str(name)) if it.kind in ("store", "update"):
                yield name, it.is_at_top


def shown(name: str, steps: Iterable[Step]) -> str:
    forms = {".": ".{}", "?": "[...]"}
    return name + "".join(forms.get(kind, "[{!r}]").format(it) for kind, it in steps)


def _locals_of(function: ast.FunctionDef | ast.AsyncFunctionDef) -> frozenset[str]:
    """Its parameters, and what its own statements assign. Those hide the module's variables."""
    names = {it.arg for it in [*function.args.args, *function.args.kwonlyargs]}
    shared = set[str]()
    for node in (unread := list[ast.AST](function.body)):
        match node:
            case ast.Name(name, ast.Store()):
                names.add(name)
            case ast.Global(more):
                shared.update(more)
            case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef() | ast.comprehension():
                continue
        unread += ast.iter_child_nodes(node)
    return frozenset(names - shared)


def _filling(target: ast.expr, where: _Where) -> _Where:
    """Whoever names a variable may call what a statement at the top has put in it."""
    names = (it.id for it in ast.walk(target) if isinstance(it, ast.Name))
    return where._replace(owners=(*where.owners, *names)) if where.is_at_top else where


def _spelt_in(call: ast.Call) -> Iterator[tuple[Chain, Kind]]:
    """What a call may assign to or fetch by name."""
    is_setter = getattr(call.func, "id", "") in ("setattr", "delattr")
    match call.func, call.args:
        case ast.Attribute(holder, "update" | "setdefault"), _ if _is_environ(holder):
            name, steps = _chain(holder)[0]
            yield from (((name, (*steps, ("[", it))), "update") for it in _keys_given(call))
        case ast.Name("getattr"), [holder, ast.Constant(str(text)), *_]:
            name, steps = _chain(holder)[0]
            yield (name, (*steps, (".", text))), "read"
        case ast.Name(name), _ if name in READERS:
            pass
        case _, [ast.Constant(str(text)), *_] if DOTTED.fullmatch(text):
            name, *names = text.split(".")
            yield (name, tuple((".", it) for it in names)), "patch"
        case _, [ast.Name() | ast.Attribute() as holder, second, *_]:
            (name, steps), key = _chain(holder)[0], getattr(second, "value", None)
            if is_setter or type(key) is str:
                step = (".", key) if type(key) is str else ("?", None)
                yield (name, (*steps, step)), "store" if is_setter else "patch"


def _code_in(call: ast.Call) -> Iterator[ast.Module]:
    """What it runs that is written out in a string, as a cell is after `%%time`."""
    if getattr(call.func, "id", getattr(call.func, "attr", "")) in RUNNERS:
        for text in (it.value for it in call.args if isinstance(it, ast.Constant)):
            with suppress(SyntaxError, ValueError):
                yield ast.parse(str(text))


def _is_environ(node: ast.expr) -> bool:
    return getattr(node, "attr", getattr(node, "id", None)) == "environ"


def _keys_given(call: ast.Call) -> list[str]:
    """Those that are written out in a call of `update` or `setdefault`."""
    keys = [key for it in call.args[:1] for key in (it.keys if isinstance(it, ast.Dict) else [it])]
    given = [*(getattr(it, "value", None) for it in keys), *(it.arg for it in call.keywords)]
    return [it for it in given if isinstance(it, str)]


def _chain(node: ast.expr) -> tuple[Chain, list[ast.expr]]:
    """It has no name if it begins with another expression. Those and computed keys are given too."""
    steps: list[Step] = []
    parts: list[ast.expr] = []
    while True:
        match node:
            case ast.Attribute(node, name):
                steps.append((".", name))
            case ast.Subscript(node, ast.Constant(key)):
                steps.append(("[", key))
            case ast.Subscript(node, computed):
                steps.append(("?", None))
                parts.append(computed)
            case ast.Name(name):
                return (name, tuple(reversed(steps))), parts
            case _:
                return ("", tuple(reversed(steps))), [*parts, node]
