"""The statements by which the user's texts may change what is inside a package."""

from __future__ import annotations

import ast
import functools
import linecache
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from ._modules import Imports

# `(".", name)` for an attribute, and `("[", key)` for an item.
Step = tuple[str, Any]


class Target(NamedTuple):
    """What is assigned to, as `mp.dps` is, or else called for its effect."""

    name: str
    steps: tuple[Step, ...]
    # What an import in the same text gives that name, as in `mpmath.mp`.
    origin: str
    # Whether an import of the text runs the statement.
    is_at_top: bool
    is_call: bool

    @property
    def called(self) -> object:
        """The last of its names."""
        return self.steps[-1][1] if self.steps else self.name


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
def targets(text: str | bytes) -> list[Target]:
    try:
        tree = ast.parse(text)
    except (SyntaxError, ValueError, RecursionError):
        return []
    origins: dict[str, str] = {}
    found: list[tuple[ast.expr, bool, bool]] = []
    unread: list[tuple[ast.AST, bool]] = [(tree, True)]
    for node, is_at_top in unread:
        match node:
            case ast.Import(names):
                origins |= {it.asname: it.name for it in names if it.asname}
            case ast.ImportFrom(str(module), names):
                origins |= {it.asname or it.name: f"{module}.{it.name}" for it in names}
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                found.append((node, is_at_top, False))
            case ast.Expr(ast.Call(ast.Name("setattr"), [holder, ast.Constant(str(name)), _])):
                found.append((ast.Attribute(holder, name), is_at_top, False))
            case ast.Call(ast.Attribute(holder, "update" | "setdefault")) if _is_environ(holder):
                keys = map(ast.Constant, _keys_given(node))
                found += ((ast.Subscript(holder, it), is_at_top, True) for it in keys)
            case ast.Expr(ast.Call(function)):
                found.append((function, is_at_top, True))
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                is_at_top = False
            case ast.If(test) if any(getattr(it, "id", "") == "__name__" for it in ast.walk(test)):
                is_at_top = False
        unread += ((it, is_at_top) for it in ast.iter_child_nodes(node))
    return [
        Target(*chain, origins.get(chain[0], chain[0]), is_at_top, is_call)
        for node, is_at_top, is_call in found
        if (chain := _chain(node))
    ]


def variables_set(text: str | bytes) -> Iterator[tuple[str, bool]]:
    """The variables of the environment that it may set, and whether its import does so."""
    for it in targets(text):
        match (".", it.name), *it.steps:
            case *_, (".", "environ"), ("[", str(name)):
                yield name, it.is_at_top


def shown(name: str, steps: Iterable[Step]) -> str:
    return name + "".join(f".{it}" if kind == "." else f"[{it!r}]" for kind, it in steps)


def _is_environ(node: ast.expr) -> bool:
    return getattr(node, "attr", getattr(node, "id", None)) == "environ"


def _keys_given(call: ast.Call) -> list[str]:
    """Those that are written out in a call of `update` or `setdefault`."""
    keys = [key for it in call.args[:1] for key in (it.keys if isinstance(it, ast.Dict) else [it])]
    given = [*(getattr(it, "value", None) for it in keys), *(it.arg for it in call.keywords)]
    return [it for it in given if isinstance(it, str)]


def _chain(node: ast.expr) -> tuple[str, tuple[Step, ...]] | None:
    steps: list[Step] = []
    while True:
        match node:
            case ast.Name(name):
                return name, tuple(reversed(steps))
            case ast.Attribute(node, name):
                steps.append((".", name))
            case ast.Subscript(node, ast.Constant(key)):
                steps.append(("[", key))
            case _:
                return None
