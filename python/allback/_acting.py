"""Watches another task's module that acts on a task's as it is imported, as by `rules.N = 2`.

It is in no version of that task, so a worker would go on with what its old text has done. Only an edit
of what acts counts, since the two tasks may otherwise have nothing to do with each other.
"""

import ast
import sys
from collections import defaultdict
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
    acted_on = {}
    for source in _sources.closure(modules, with_guesses=False):
        if not (source.is_installed or source.is_compiled):
            with suppress(SyntaxError, ValueError, RecursionError):
                changes = _changes(source, _run_on_import(ast.parse(source.text)))
                if changed := {it for _, it in changes}:
                    acted_on[source], _sources_at[source.path] = changed, source
    for module in modules if acted_on else ():
        own = _version_of(module)
        if others := [it for it in acted_on if it.module not in own and acted_on[it] & own]:
            watched[module] = {it.path: 0 for it in others}


def refuse_edited(module: str) -> None:
    def is_as_loaded(path: Path, text: bytes) -> bool:
        source = _sources_at[path]
        # One that a task has yet to import has not acted, and its import refuses an edit.
        if text == source.text or source.module not in sys.modules:
            return True
        own = _version_of(module)
        # Nobody can have run a text that does not compile.
        return _acts(source, text, own) in (None, _acts(source, source.text, own))

    _sources.refuse_edited(watched[module], is_as_loaded)


def _version_of(module: str) -> set[str]:
    return {it.module for it in _sources.closure([module]) if not it.is_installed}


def _acts(source: Source, text: bytes, modules: Container[str]) -> list[str] | None:
    """The statements that its import runs and that change those modules, with all that they use."""
    with suppress(SyntaxError, ValueError, RecursionError):
        whole = ast.parse(text)
        run = _run_on_import(whole)
        found = {it for it, module in _changes(source, run) if module in modules}
        # A function's callers give it its arguments.
        functions = {it.name for it in found if isinstance(it, ast.FunctionDef)}
        found.update(it for it in run if functions & _read_by(it))
        binding, unread = defaultdict[str, list[ast.stmt]](list), list(found)
        for statement in whole.body:
            for name in () if _sources.is_main_block(statement) else _bound_by(statement):
                binding[name].append(statement)
        while unread:
            more = {it for name in _read_by(unread.pop()) for it in binding.pop(name, ())} - found
            found |= more
            unread += more
        return [ast.dump(it) for it in whole.body if it in found]
    return None


def _run_on_import(whole: ast.Module) -> list[ast.stmt]:
    """Without tasks, methods, and functions that it only puts into a variable: those do not run yet."""
    plain = [it for it in whole.body if not _is_class_or_decorated(it)]
    run = _sources.run_on_import(ast.Module(plain, []))
    own = {name for it in run for name in _bound_by(it)}
    read = {name for it in run for name in _read_by(it) - _bound_by(it)}

    def only_keeps(statement: ast.stmt) -> bool:
        match statement:
            case ast.Assign([ast.Name(name)]) | ast.AnnAssign(ast.Name(name)) if name not in read:
                calls = (it for it in ast.walk(statement) if isinstance(it, ast.Call))
                return own.isdisjoint(map(_root_of, calls))
        return False

    return _sources.run_on_import(ast.Module([it for it in run if not only_keeps(it)], []))


def _changes(source: Source, run: list[ast.stmt]) -> Iterator[tuple[ast.stmt, str]]:
    """Those of these statements that change a module, each with that."""
    nodes = [(it, node) for it in run for node in _nodes_that_run(it)]
    changed = [(it, name) for it, node in nodes if (name := _changed_by(node))]
    names, taken = {name for _, name in changed}, defaultdict[str, set[str]](set)
    for _, node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                if (name := (alias.asname or alias.name).split(".")[0]) in names:
                    taken[name].update(_taken_from(source, node, alias))
    return ((it, module) for it, name in changed for module in taken[name])


def _nodes_that_run(statement: ast.stmt) -> list[ast.AST]:
    nodes: list[ast.AST] = [statement]
    for node in nodes:
        nodes += (it for it in ast.iter_child_nodes(node) if not _is_class_or_decorated(it))
    return nodes


def _is_class_or_decorated(node: ast.AST) -> bool:
    return isinstance(node, ast.ClassDef) or bool(getattr(node, "decorator_list", None))


def _taken_from(source: Source, node: ast.Import | ast.ImportFrom, alias: ast.alias) -> list[str]:
    """The module that it names, or that has what it names, if that has a source."""
    one: ast.AST = ast.Import([alias])
    if isinstance(node, ast.ImportFrom):
        one = ast.ImportFrom(node.module, [alias], node.level)
    with suppress(ImportError):
        return [it for it in source.imported_by(one) if _sources.of(it)][-1:]
    return []


def _changed_by(node: ast.AST) -> str | None:
    """The name by way of which it assigns, or makes a call whose value it does not use."""
    is_store = isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is not ast.Load
    if not (is_store or (isinstance(node, ast.Expr) and isinstance(node.value, ast.Call))):
        return None
    return _root_of(node)


def _root_of(node: ast.AST) -> str | None:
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
