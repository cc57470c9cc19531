"""Watches another task's module that acts on a task's as it is imported, as by `rules.N = 2`.

It is in no version of that task, so a worker would go on with what its old text has done. Only an edit
of what acts counts, since the two tasks may otherwise have nothing to do with each other.
"""

import ast
from collections.abc import Container, Iterator
from contextlib import suppress
from pathlib import Path

from . import _sources
from ._sources import Source

# For each module with tasks: the others that act on its version's, and when their files had changed.
watched: dict[str, dict[Path, int]] = {}

_sources_at: dict[Path, Source] = {}


def watch(modules: set[str]) -> None:
    """In a worker that has imported these, which have its tasks."""
    if len(modules) < 2:
        return
    sources = [it for it in _sources.closure(modules, with_guesses=False) if not it.is_installed]
    names = {it.module for it in sources}
    acting = [it for it in sources if not it.is_compiled and _acts(it, it.text, names)]
    _sources_at.update((it.path, it) for it in acting)
    for module in modules if acting else ():
        own = _version_of(module)
        if others := [it for it in acting if it.module not in own and _acts(it, it.text, own)]:
            watched[module] = {it.path: 0 for it in others}


def refuse_edited(module: str) -> None:
    def is_as_loaded(path: Path, text: bytes) -> bool:
        source, own = _sources_at[path], _version_of(module)
        # Nobody can have run a text that does not compile.
        return _acts(source, text, own) in (None, _acts(source, source.text, own))

    _sources.refuse_edited(watched[module], is_as_loaded)


def _version_of(module: str) -> set[str]:
    return {it.module for it in _sources.closure([module]) if not it.is_installed}


def _acts(source: Source, text: bytes, modules: Container[str]) -> list[str] | None:
    """The statements that its import runs and that change those modules, with all that they use."""
    with suppress(SyntaxError, ValueError, RecursionError):
        whole = ast.parse(text)
        # The bodies of tasks and of methods do not run yet.
        plain = [it for it in whole.body if not _is_class_or_decorated(it)]
        run = set(_sources.run_on_import(ast.Module(plain, [])))
        theirs = {name for it in run for name in _taken_from(source, it, modules)}
        found = {it for it in run if any(_changed_by(node) in theirs for node in ast.walk(it))}
        # A function's callers give it its arguments.
        functions = {it.name for it in found if isinstance(it, ast.FunctionDef)}
        found.update(it for it in run if functions & _read_by(it))
        candidates = [it for it in whole.body if it in run or _is_class_or_decorated(it)]
        bound, unread = [(it, _bound_by(it)) for it in candidates], list(found)
        while unread:
            read = _read_by(unread.pop())
            more = [it for it, names in bound if it not in found and names & read]
            found.update(more)
            unread += more
        return [ast.dump(it) for it in whole.body if it in found]
    return None


def _is_class_or_decorated(node: ast.stmt) -> bool:
    return isinstance(node, ast.ClassDef) or bool(getattr(node, "decorator_list", None))


def _taken_from(source: Source, statement: ast.stmt, modules: Container[str]) -> Iterator[str]:
    """The names that it gives to those modules, or to what is in them."""
    for node in ast.walk(statement):
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                one: ast.AST = ast.Import([alias])
                if isinstance(node, ast.ImportFrom):
                    one = ast.ImportFrom(node.module, [alias], node.level)
                with suppress(ImportError):
                    found = [it for it in source.imported_by(one) if _sources.of(it)]
                    if found and found[-1] in modules:
                        yield (alias.asname or alias.name).split(".")[0]


def _changed_by(node: ast.AST) -> str | None:
    """The name by way of which it assigns, or makes a call whose value it does not use."""
    is_store = isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is not ast.Load
    if not (is_store or (isinstance(node, ast.Expr) and isinstance(node.value, ast.Call))):
        return None
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) else None


def _read_by(statement: ast.stmt) -> set[str]:
    names = (it for it in ast.walk(statement) if isinstance(it, ast.Name))
    return {it.id for it in names if type(it.ctx) is ast.Load}


def _bound_by(statement: ast.stmt) -> set[str]:
    if isinstance(statement, ast.FunctionDef | ast.ClassDef):
        return {statement.name}
    names = (it for it in ast.walk(statement) if isinstance(it, ast.Name))
    return {it.id for it in names if type(it.ctx) is ast.Store}
