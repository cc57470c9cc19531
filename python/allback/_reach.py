"""The user's code that may have run in a client since its imports. A job's processes do not repeat that."""

from __future__ import annotations

import ast
import functools
import inspect
import os
import re
import sys
import time
import traceback
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from types import FunctionType, MethodType, ModuleType
from typing import Any, ClassVar, NamedTuple

from . import _assignments, _code, _known, _modules
from ._assignments import Use
from ._packages import is_installed
from ._parts import ABSENT
from ._task import CALLED, TASKS, Task
from ._variables import Variable, Variables

# Code that calls one of these may do anything.
UNSEEN = frozenset(["eval", "exec", "get_ipython", "import_module", "__import__", "run_path"])
# Code that calls one of these may get any function.
LOOKUPS = UNSEEN | {"globals", "getattr", "__subclasses__"}
REPEATING = ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp


class Run(NamedTuple):
    use: Use
    module: str
    # Each name or key of the use, with the object that it leads to or else `ABSENT`.
    way: list[tuple[Any, Any]]

    def __str__(self) -> str:
        return f"`{self.use}` in line {self.use.line} of {self.module}"


class Reach(NamedTuple):
    since_imports: list[Run]
    # What imports run: the uses at a module's top that fill the same variables, and all that they call.
    imports: list[tuple[list[Use], str, list[Run]]]


def of(variables: Variables, clean: dict[str, bytes]) -> Reach:
    """It errs on the side of too much: it follows names, and knows of no condition."""
    imports, owned = variables.imports, dict[str, list[tuple[Use, str]]]()
    texts = [*_assignments.texts(imports)]
    if "__main__" in imports.typed_in and not any(it == "__main__" for it, _ in texts):
        # A prompt or a pipe has left no text.
        texts.append(("__main__", "exec()"))
    tops, roots = dict[tuple[str, object], list[Use]](), list[tuple[Use, str]]()
    for module, text in texts:
        if is_installed(imports.typed_in.get(module) or "/"):
            continue
        has_its_file = _has_its_file(module, imports.files.get(module))
        for use in _assignments.uses(text):
            if use.is_at_top and has_its_file:
                tops.setdefault((module, use.owners), []).append(use)
            elif use.is_at_top or not use.owners:
                roots.append((use, module))
            # What a statement at the top has called is over, and is no part of the variable that it fills.
            if not use.is_at_top or use.kind in ("read", "given"):
                for owner in use.owners:
                    owned.setdefault(owner, []).append((use, module))
    tasks = {getattr(it.function, "__name__", "") for it in TASKS.values()}
    ends, is_driven = _stack(variables, [use for it in [roots, *owned.values()] for use, _ in it])

    roots += (it for name in CALLED for it in owned.get(name, ()))
    leads = dict[object, tuple[Run, set[str]]]()

    def follow(uses: Iterable[tuple[Use, str]], is_clients: bool) -> tuple[list[Run], set[str]]:
        runs, seen, met = [], set[str](), set[object]()
        for use, module in (unread := [*uses]):
            if is_clients and use.line > ends.get((module, use.owners), use.line):
                continue
            if (alike := (module, *use[:4])) in met:
                continue
            met.add(alike)
            if (key := alike[:3] + (use.origin,)) not in leads:
                run = Run(use, module, way(use, module))
                leads[key] = run, {*_names(run, variables)}
            run, names = leads[key]
            runs.append(Run(use, module, run.way))
            for name in names - seen:
                # To submit a task is not to run it.
                if name not in tasks or use.kind == "call" or not is_clients:
                    seen.add(name)
                    unread += owned.get(name, ())
        return runs, seen

    def at_top(uses: list[Use], module: str) -> list[Run]:
        if any(it.kind == "call" for it in uses):
            return follow(((it, module) for it in uses), False)[0]
        return [Run(it, module, way(it, module)) for it in uses]

    of_imports = [(uses, module, at_top(uses, module)) for (module, _), uses in tops.items()]
    unlike = _reading_changes(of_imports, variables, clean)
    at_import = [(use, it) for uses, it, _ in of_imports for use in uses if it not in unlike]
    roots += ((use, it) for uses, it, _ in of_imports for use in uses if it in unlike)
    of_tasks = [it for name in tasks for it in owned.get(name, ())]
    # A function that an import passes on, as in `register(step)`, is as good as decorated.
    passed = (it for it in at_import if it[0].kind == "given" and not it[0].owners)
    passed_on = [it for it in passed if _is_own_function(way(*it)[-1][1], variables)]
    in_functions = [it for uses in owned.values() for it in uses if not it[0].is_at_top]
    decorated = [it for it in in_functions if it[0].is_decorated and tasks.isdisjoint(it[0].owners)]
    by_tasks = functools.cache(lambda: follow(of_tasks, False)[1] | tasks)
    accounted = functools.cache(lambda: follow(at_import, False)[1] | by_tasks())
    roots += (it for it in decorated if accounted().isdisjoint(it[0].owners))
    roots += (it for it in passed_on if it[0].last not in by_tasks())
    runs = follow(roots, True)[0]
    if is_driven or any(it.use.last in LOOKUPS for it in runs):
        # A test runner, or a lookup by name, may have called what no code names.
        strays = (it for it in in_functions if accounted().isdisjoint(it[0].owners))
        named = (it for name in _looked_up(runs, variables) - tasks for it in owned.get(name, ()))
        runs = follow([*roots, *strays, *named], True)[0]
    if any(imports.stays_behind.values()):
        runs = [it for it in runs if not is_declared(str(it.use), variables)]
    return Reach(runs, of_imports)


def names_in(runs: Iterable[Run], variables: Variables) -> set[str]:
    """The variables that they name: by their keys, as `.name` if the holder is unknown, and a whole module as `module.`."""
    found, modules = set[str](), {id(it): name for name, it in variables.modules.items()}
    for run in runs:
        found |= {f"{it}.{run.use.name}" for it in (run.module, "builtins") if run.use.name}
        for (_, holder), (key, _) in pairwise([*run.way, ("", None)]):
            name = "" if key in (None, "__dict__") else key
            if id(holder) in modules or (name and type(holder) is not ModuleType):
                found.add(f"{modules.get(id(holder), '')}.{name}")
    return found


def is_named(it: Variable, names: Collection[str]) -> bool:
    return any(name in names for name in (it.key, f"{it.module}.", it.key[it.key.rindex(".") :]))


def _reading_changes(
    tops: list[tuple[list[Use], str, list[Run]]], variables: Variables, clean: dict[str, bytes]
) -> set[str]:
    """The modules whose imports may have read what the client had changed in another. A worker's imports come first."""
    modules = {*variables.imports.files, "builtins"} - {variables.imports.script}
    keys = {key for key, it in variables.digests.items() if clean.get(key) != it}
    changed = [it for it in map(variables.all.__getitem__, keys) if it.module in modules]

    def reads_one(module: str, runs: list[Run]) -> bool:
        # A variable that `from` has taken a changed value into has changed too.
        taken = (it.use for it in runs if f"{it.module}.{it.use.name}" in keys)
        names = {f".{(it.origin or it.name).rpartition('.')[2]}" for it in taken}
        names |= names_in(runs, variables)
        return any(it.module != module and is_named(it, names) for it in changed)

    return {module for _, module, runs in tops if changed and reads_one(module, runs)}


def is_declared(path: str, variables: Variables) -> bool:
    """Whether any module has it in its `__stays_behind__`, or what it is a part of."""
    names = (it for names in variables.imports.stays_behind.values() for it in names)
    return any(f"{path}.".startswith(f"{it}.") for it in names)


def unseen_words(imports: _modules.Imports) -> set[str]:
    """What little shows of code without a text: the names in what is running, and the lines that run such code."""
    frames = (it for it, _ in traceback.walk_stack(sys._getframe()))
    codes = (it.f_code for it in frames if it.f_code.co_filename.startswith("<std"))
    of_lines = (_beside_unseen(text) for _, text in _assignments.texts(imports))
    return set[str]().union(*map(_code.words_of, codes), *of_lines)


@functools.lru_cache(1 << 12)
def _beside_unseen(text: str | bytes) -> set[str]:
    lines = ({*re.findall(r"\w+", it)} for it in os.fsdecode(text).splitlines())
    return set[str]().union(*(it for it in lines if it & UNSEEN))


def _looked_up(runs: list[Run], variables: Variables) -> set[str]:
    """All the names of each module of the user's in which these may look one up."""
    modules = {it.module for it in runs if it.use.last == "globals"}
    lines = {(it.module, it.use.line) for it in runs if it.use.last == "getattr"}
    holders = {id(it.way[-1][1]) for it in runs if (it.module, it.use.line) in lines}
    modules.update(name for name, it in variables.modules.items() if id(it) in holders)
    return {name for it in modules for name in [*_modules.variables(sys.modules[it])]}


def _has_its_file(module: str, file: object) -> bool:
    """Whether it has one, which has not been edited since its import."""
    if type(file) is not str:
        return False
    loaded_at = _Clock.times.get(module, _Clock.times[""])
    # One that came before this package has left its bytecode, unless that was older still.
    with suppress(OSError, TypeError):
        cached = _modules.variables(sys.modules[module]).get("__cached__", "")
        loaded_at = max(loaded_at, 0 if module in _Clock.times else os.stat(cached).st_mtime_ns)
    # A file that is moved into place keeps its time of writing.
    return not loaded_at < os.stat(file).st_ctime_ns < time.time_ns()


def _start_of_process() -> int:
    """At the latest: the kernel counts it in hundredths of a second."""
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME) + (ticks + 1) * 10**7


class _Clock:
    """When each module was last looked for, as by a reload. Those that came before this package have the process's time."""

    times: ClassVar = {"": _start_of_process()}

    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> None:
        _Clock.times[name] = time.time_ns()


sys.meta_path.insert(0, _Clock)


def _is_own_function(it: object, variables: Variables) -> bool:
    return type(it) is FunctionType and it.__module__ in variables.parts.own


def way(use: Use, module: str) -> list[tuple[Any, Any]]:
    """It runs no code, neither a property nor a lazy import."""
    it, steps = use.start(_modules.variables(sys.modules[module]))
    found = [(use.origin.rpartition(".")[2] if len(steps) == len(use.steps) else "", it)]
    for kind, key in steps:
        if kind == "." and it is not ABSENT:
            it = inspect.getattr_static(it, key, ABSENT)
        else:
            it = it.get(key, ABSENT) if kind == "[" and type(it) is dict else ABSENT
        found.append((key, it))
    return found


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
        if _is_own_function(it, variables):
            yield "." * ("." in it.__qualname__) + it.__name__
            # The uses of an inner function belong to the outermost.
            _, dot, outermost = it.__qualname__.partition(".<locals>")[0].rpartition(".")
            yield dot + outermost
        kind: Any = it if issubclass(type(it), type) else type(it)
        classes = kind.__mro__
        if not (own := [cls.__name__ for cls in classes if cls.__module__ in variables.parts.own]):
            continue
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
    # With its own frame the list would be a cycle, and keep the callers' tables until a collection.
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))][::-1]
    own = [str(it.f_globals.get("__name__")) in variables.parts.own for it in frames]
    own = [
        it and not is_installed(at.f_code.co_filename) for it, at in zip(own, frames, strict=True)
    ]
    # An event loop runs only what it is given.
    pairs = zip(own, (it.f_code for it in frames), strict=True)
    shown = [(it, code.co_name) for it, code in pairs if it or "/asyncio/" not in code.co_filename]
    callers = pairwise([(False, ""), *shown])
    is_driven = any(not by and it and name != "<module>" for (by, _), (it, name) in callers)
    # On a thread that has none of the user's code, nothing shows what the others have called.
    is_driven |= not any(own)
    ends, nodes = dict[tuple[str, tuple[str, ...]], int](), list[Any]()
    script = _modules.script()
    for frame in frames:
        name, line = frame.f_code.co_name, frame.f_lineno
        owners = () if frame is frames[0] and name == "<module>" else (name,)
        is_once = not owners or (ends and [it.kind for it in uses if it.last == name] == ["call"])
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
