"""The user's code that may have run in a client since its imports. A job's processes do not repeat that."""

from __future__ import annotations

import ast
import inspect
import os
import re
import sys
import traceback
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from types import FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from . import _assignments, _code, _known, _modules
from ._assignments import Use
from ._packages import is_installed
from ._parts import ABSENT
from ._task import TASKS, Task
from ._variables import Variables

# Code that calls one of these may do anything.
UNSEEN = frozenset(["eval", "exec", "get_ipython", "import_module", "__import__", "run_path"])
REPEATING = ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp


class Run(NamedTuple):
    use: Use
    module: str
    # Each name or key of the use, with the object that it leads to or else `ABSENT`.
    way: list[tuple[Any, Any]]

    def __str__(self) -> str:
        return f"`{self.use}` in line {self.use.line} of {self.module}"


def since_imports(variables: Variables) -> list[Run]:
    """It errs on the side of too much: it follows names, and knows of no condition."""
    imports, owned = variables.imports, dict[str, list[tuple[Use, str]]]()
    texts = [*_assignments.texts(imports)]
    if "__main__" in imports.typed_in and not any(it == "__main__" for it, _ in texts):
        # A prompt or a pipe has left no text.
        texts.append(("__main__", "exec()"))
    at_import, roots = list[tuple[Use, str]](), list[tuple[Use, str]]()
    for module, text in texts:
        if is_installed(imports.typed_in.get(module) or "/"):
            continue
        for use in _assignments.uses(text):
            if use.is_at_top or not use.owners:
                is_repeated = use.is_at_top and module in imports.files
                (at_import if is_repeated else roots).append((use, module))
            # What a statement at the top has called is over, and is no part of the variable that it fills.
            if not use.is_at_top or use.kind in ("read", "given"):
                for owner in use.owners:
                    owned.setdefault(owner, []).append((use, module))
    tasks = {getattr(it.function, "__name__", "") for it in TASKS.values()}
    ends, is_driven = _stack(variables, [use for it in [roots, *owned.values()] for use, _ in it])

    def follow(uses: Iterable[tuple[Use, str]], is_clients: bool) -> tuple[list[Run], set[str]]:
        runs, seen, met = [], set[str](), set[object]()
        for use, module in (unread := [*uses]):
            if is_clients and use.line > ends.get((module, use.owners), use.line):
                continue
            if (alike := (module, *use[:4], use.keywords)) in met:
                continue
            met.add(alike)
            run = Run(use, module, _way(use, module))
            runs += [] if is_declared(str(use), variables) else [run]
            for name in {*_names(run, variables)} - seen:
                # To submit a task is not to run it.
                if name not in tasks or use.kind == "call" or not is_clients:
                    seen.add(name)
                    unread += owned.get(name, ())
        return runs, seen

    of_tasks = [it for name in tasks for it in owned.get(name, ())]
    accounted = follow([*of_tasks, *at_import], False)[1] | tasks
    strays = [it for uses in owned.values() for it in uses if accounted.isdisjoint(it[0].owners)]
    strays = [it for it in strays if not it[0].is_at_top]
    runs = follow([*roots, *(it for it in strays if it[0].is_decorated)], True)[0]
    if is_driven or any(it.use.last in (*UNSEEN, "globals", "getattr") for it in runs):
        # A test runner, or a lookup by name, may have called what no code names.
        return follow([*roots, *strays], True)[0]
    return runs


def is_declared(path: str, variables: Variables) -> bool:
    """Whether any module has it in its `__stays_behind__`, or what it is a part of."""
    names = (it for names in variables.imports.stays_behind.values() for it in names)
    return any(f"{path}.".startswith(f"{it}.") for it in names)


def unseen_words(imports: _modules.Imports) -> set[str]:
    """What little shows of code without a text: the names in what is running, and the lines that run such code."""
    frames = (it for it, _ in traceback.walk_stack(sys._getframe()))
    codes = (it.f_code for it in frames if it.f_code.co_filename.startswith("<std"))
    lines = (it for _, text in _assignments.texts(imports) for it in os.fsdecode(text).splitlines())
    of_lines = (it for line in lines if UNSEEN & (it := {*re.findall(r"\w+", line)}))
    return set[str]().union(*map(_code.words_of, codes), *of_lines)


def _way(use: Use, module: str) -> list[tuple[Any, Any]]:
    """It runs no code, neither a property nor a lazy import."""
    it, steps = use.start(_modules.variables(sys.modules[module]))
    way = [(use.origin.rpartition(".")[2] if len(steps) == len(use.steps) else "", it)]
    for kind, key in steps:
        if kind == "." and it is not ABSENT:
            it = inspect.getattr_static(it, key, ABSENT)
        else:
            it = it.get(key, ABSENT) if kind == "[" and type(it) is dict else ABSENT
        way.append((key, it))
    return way


def _names(run: Run, variables: Variables) -> Iterator[str]:
    """The owners that it may lead to."""
    yield run.use.name
    holder = None
    for key, it in run.way:
        if type(key) is str:
            is_modules = holder is None or any(holder is own for own in variables.modules.values())
            if is_modules or not issubclass(type(holder), ModuleType):
                yield key if is_modules and run.use.name else f".{key}"
        holder = ABSENT if it is None else it
        it = it.__func__ if type(it) is MethodType else it.function if type(it) is Task else it
        if type(it) is FunctionType and it.__module__ in variables.parts.own:
            yield "." * ("." in it.__qualname__) + it.__name__
        classes = (it if issubclass(type(it), type) else type(it)).__mro__
        own = [cls.__name__ for cls in classes if cls.__module__ in variables.parts.own]
        yield from own
        bases = (cls.__module__ for cls in classes if cls.__module__ not in variables.parts.own)
        if not _known.STATELESS.issuperset(_known.package(str(base)) for base in bases):
            # A package may call any method of a class that extends one of its own.
            yield from (f"{name}.*" for name in own)


def _stack(
    variables: Variables, uses: list[Use]
) -> tuple[dict[tuple[str, tuple[str, ...]], int], bool]:
    """The last line that can have run of a script, and of each of its functions that is in its only call.

    And whether a package has called the user's code, as a test runner does.
    """
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())][::-1]
    own = [str(it.f_globals.get("__name__")) in variables.parts.own for it in frames]
    own = [
        it and not is_installed(at.f_code.co_filename) for it, at in zip(own, frames, strict=True)
    ]
    callers = zip([False, *own], own, frames, strict=False)
    is_driven = any(not by and it and at.f_code.co_name != "<module>" for by, it, at in callers)
    ends, nodes = dict[tuple[str, tuple[str, ...]], int](), list[Any]()
    script = _modules.script()
    for frame in frames:
        name, line = frame.f_code.co_name, frame.f_lineno
        owners = () if frame is frames[0] and name == "<module>" else (name,)
        is_once = not owners or (ends and sum(it.last == name for it in uses) == 1)
        if not (is_once and os.path.abspath(frame.f_code.co_filename) == script):
            break
        # It may have been edited since.
        with suppress(SyntaxError, ValueError, RecursionError):
            nodes = nodes or [*ast.walk(ast.parse(Path(script).read_bytes()))]
        around = [it for it in nodes if getattr(it, "lineno", line + 1) <= line <= _end(it)]
        loops = [it for it in around if isinstance(it, REPEATING)]
        end = min((_end(it) for it in around if isinstance(it, ast.stmt)), default=sys.maxsize)
        ends[variables.imports.script or "__main__", owners] = max([end, *map(_end, loops)])
        if loops:
            break
    return ends, is_driven


def _end(node: Any) -> int:
    return int(node.end_lineno)
