"""What a script has set in the user's modules, and its command line, which its jobs must have too.

A script's modules are not watched as a notebook's are. Only plain data counts, in the variables
that the script's own text assigns to or adds to.
"""

from __future__ import annotations

import ast
import enum
import functools
import hashlib
import importlib
import pickle
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path, PurePath
from types import ModuleType
from typing import Any

from . import _modules, _sources
from ._by_value import SCALARS

# The variable in which a `LocalCluster` gives its workers the script's command line.
ARGUMENTS = "ALLBACK_PYTHON_ARGUMENTS"
READERS = {"argv", "parse_args", "parse_known_args"}
ADDERS = {"append", "extend", "insert", "add", "update"}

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
            names = {name for _, name in _written(is_imported=False)} & variables.keys()
            noted = _imported[module] = {
                it: (id(variables[it]), _digest(variables[it])) for it in names
            }
            if is_early and names:
                for name, value in _literals(_tree(_text_of(variables["__file__"])), names):
                    noted[name] = noted[name][0], _digest(value)


def settings(modules: Iterable[str], is_imported: bool) -> list[Setting]:
    """What a worker that has imported these modules by itself would lack."""
    main, found = vars(sys.modules["__main__"]), dict[tuple[str, str], Setting]()
    for (first, *rest), name in _written(is_imported=is_imported) if _imported else ():
        owner = main.get(first, sys.modules.get(first))
        for part in rest:
            owner = vars(owner).get(part) if type(owner) is ModuleType else None
        if type(owner) is ModuleType and owner.__name__ in _imported and name in vars(owner):
            value = vars(owner)[name]
            identity, digest = _imported[owner.__name__].get(name, (None, None))
            if _digest(value) not in (None, digest):
                found[owner.__name__, name] = owner.__name__, name, value, identity == id(value)
    used = {it.module for it in _sources.closure(modules)} if found else ()
    return [found[it] for it in sorted(found) if it[0] in used]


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
    own = (it for it in sources if not (it.is_installed or it.is_compiled))
    is_read = _sources.of("__main__") and any(_reads_arguments(it.text) for it in own)
    return sys.argv[1:] if is_read else None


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


def _run_by_import(text: bytes) -> list[ast.AST]:
    """Its top without the main block, and the functions that that calls by their names."""
    functions = {it.name: it for it in _tree(text).body if isinstance(it, ast.FunctionDef)}
    nodes: list[ast.AST] = [_tree(text)]
    for node in nodes:
        match node:
            case ast.If(test=ast.Compare(left=ast.Name(id="__name__"), ops=[ast.Eq()])):
                nodes += node.orelse
            case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.Lambda():
                nodes.append(node.args)
            case ast.Call(func=ast.Name(id=name)) if name in functions:
                nodes += [*functions.pop(name).body, *ast.iter_child_nodes(node)]
            case _:
                nodes += ast.iter_child_nodes(node)
    return nodes


def _written(*, is_imported: bool) -> set[tuple[tuple[str, ...], str]]:
    """The attributes that the script changes, after their owners' names. Not those that a worker's import does."""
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
    found, repeated = set(), {*_run_by_import(text)} if is_imported else ()
    for node in (it for it in ast.walk(_tree(text)) if it not in repeated):
        changed: ast.AST
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                changed = node
            case ast.Call(func=ast.Attribute(attr=method, value=value)) if method in ADDERS:
                changed = value
            case _:
                continue
        while isinstance(changed, ast.Subscript):
            changed = changed.value
        if isinstance(changed, ast.Attribute):
            found.add((tuple(ast.unparse(changed.value).split(".")), changed.attr))
    return found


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
    if not _is_plain(value, 8):
        return None
    hash = hashlib.sha256()
    pickler = pickle.Pickler(type("File", (), {"write": hash.update})())
    # Otherwise it would show which parts are the same object.
    pickler.fast = True
    pickler.dump(value)
    return hash.digest()


def _is_plain(value: Any, depth: int) -> bool:
    kind = type(value)
    if kind in (list, tuple, set, frozenset, dict):
        parts = [*value, *value.values()] if kind is dict else value
        return depth > 0 and all(_is_plain(it, depth - 1) for it in parts)
    if kind is getattr(sys.modules.get("argparse"), "Namespace", None):
        return _is_plain(vars(value), depth)
    if issubclass(kind, PurePath | enum.Enum):
        home = sys.modules.get(kind.__module__) if kind.__module__ != "__main__" else None
        return getattr(home, kind.__qualname__, None) is kind
    return kind in SCALARS
