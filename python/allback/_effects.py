"""Refuses a job that uses a package which its client may have changed, unless that is `_known` or declared.

No name tells a setter from a query, and compiled state cannot be compared. See journal/known-packages.md.
"""

from __future__ import annotations

import functools
import itertools
import os
import sys
import warnings
from collections.abc import Iterable, Iterator, Mapping
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

from . import _known, _modules, _reach
from ._assignments import Use
from ._packages import is_installed
from ._parts import ABSENT, ATOMS
from ._variables import Variables
from .errors import AllbackError

# The methods of a container that leave it as it is.
QUERIES = frozenset(["get", "keys", "values", "items", "copy", "index", "count"])
CONTAINERS = dict, list, set
NAMED = FunctionType, BuiltinFunctionType, MethodType, type
# Among the flags of a class that is written in Python.
HEAP_TYPE = 1 << 9


def used_by_job(variables: Variables, words: set[str], given: Iterable[object]) -> set[str]:
    """The packages, for a job whose code has these `words` and whose arguments have what is `given`."""
    modules = {it.removeprefix("import ") for it in words if it.startswith("import ")}
    modules.update(_module_of(it, variables) for it in given)
    if words & {"import_module", "__import__", "eval", "exec"}:
        # It may choose any solver by a computed name. One of Python's own modules is spelt out.
        own = {it for it in [*sys.modules] if it.partition(".")[0] in sys.stdlib_module_names}
        modules.update({*sys.modules} - (own - words))
    return _packages(modules, variables)


def refuse_unknown(
    variables: Variables, runs: list[_reach.Run], used: set[str], carried: set[Use]
) -> None:
    """The job has `used` these packages, and the `carried` assignments among the client's `runs` travel with it."""
    unknown = {it for it in used if not (_known.is_known(it) or _reach.is_declared(it, variables))}
    used, causes = _with_needs(used, variables), dict[str, str]()
    needs = functools.cache(lambda it: _with_needs({it}, variables) if unknown else set())
    for package, is_call, cause in _changes(variables, runs, carried):
        is_used = package in used or (is_call and package in _known.ALWAYS)
        is_free = package in _known.OF_THE_PROCESS or _reach.is_declared(package, variables)
        if not is_free and (is_used or unknown & needs(package)):
            causes.setdefault(package, cause)
    if causes:
        own = variables.imports.stays_behind.get(variables.imports.script or "__main__", [])
        found = "; ".join(f"{package}, by {cause}" for package, cause in causes.items())
        raise AllbackError(
            f"this program may have changed what its job uses too: {found}. State inside a "
            "package does not travel. So make all definitions and settings that tasks need at the "
            "top of a module, in the task, or in the `@allback.setup` of an `allback.Program`. "
            f"If no task needs the rest, say `__stays_behind__ = {[*own, *causes]}`"
        )


def _changes(
    variables: Variables, runs: list[_reach.Run], carried: set[Use]
) -> Iterator[tuple[str, bool, str]]:
    """Each package that the client may have changed, whether by a call, and where."""
    sent = {id(it.holder) for it in variables.all.values() if it.kind == "contents"}
    for run in runs:
        is_sent = run.use in carried or any(id(it) in sent for _, it in run.way)
        if not (is_sent or _is_of_the_process(run)):
            yield from ((it, False, str(run)) for it in _assigned_in(run, variables))
            yield from ((it, True, str(run)) for it in _called(run, variables))
    spaces = map(_modules.variables, variables.modules.values())
    pairs = (it for space in spaces for it in [*space.items()] if not it[0].startswith("__"))
    held = [*{id(it): it for _, it in pairs}.values()]
    stored = {it.use.last for it in runs if it.use.kind == "store"}
    # Only the filters for Python's own warnings travel.
    errors = {
        id(it[2]) for it in warnings.filters if it[0] == "error" and it[2].__module__ != "builtins"
    }
    for run in (it for it in runs if it.use.kind == "given"):
        if id(run.way[-1][1]) in errors:
            yield "warnings", True, str(run)
        # A parameter may stand for it.
        entries = vars(given) if issubclass(type(given := run.way[-1][1]), type) else {}
        if any(id(type(entries[name])) in ATOMS for name in stored & entries.keys()):
            packages = _packages([_module_of(given, variables)], variables)
            yield from ((it, False, str(run)) for it in packages)
    for holder in (it for it in held if issubclass(type(it), ModuleType | type)):
        # No text shows what a parameter stands for, but the function that was put there does.
        for name, it in [*_entries(holder).items()]:
            module = it.__module__ if type(it) is FunctionType else ""
            if module in variables.imports.typed_in or (
                module in variables.parts.own and name in stored
            ):
                packages = _packages([_module_of(holder, variables)], variables)
                yield from ((package, False, f"your function as `{name}`") for package in packages)
    if any(it.use.kind == "call" and it.use.last in _reach.UNSEEN for it in runs):
        words = _reach.unseen_words(variables.imports)
        modules = {*variables.imported, *(_module_of(it, variables) for it in held)}
        for package in sorted(_packages(modules, variables)):
            if not _known.is_known(package) or _has_door(package, words):
                yield package, True, "code without a text, as at a prompt"


def _entries(holder: Any) -> Mapping[str, Any]:
    return vars(holder) if issubclass(type(holder), type) else _modules.variables(holder)


def _is_of_the_process(run: _reach.Run) -> bool:
    """Such as `sys.argv` and `os.environ`."""
    pairs = itertools.pairwise(run.way)
    found = (it for (_, of), (key, it) in pairs if (of is sys or of is os) and key in _known.OWN)
    return any(not issubclass(type(it), ModuleType) for it in found)


def _assigned_in(run: _reach.Run, variables: Variables) -> set[str]:
    """The package whose variable, class or container it may change."""
    kind, (last, value) = run.use.kind, run.way[-1]
    if kind == "given" and issubclass(type(value), (ModuleType, *CONTAINERS)):
        way = run.way
    elif kind == "call" and run.way[1:] and issubclass(type(run.way[-2][1]), CONTAINERS):
        way = [] if last in QUERIES else run.way[:-1]
    elif kind in ("store", "patch") and not _is_as_it_was(run.use, last, value):
        way = run.way[:-1]
    else:
        way = []
    for _, it in reversed(way):
        is_named = id(it) in variables.named and it is not ABSENT
        if is_named or issubclass(type(it), type | FunctionType):
            return _packages([_module_of(it, variables)], variables)
    return set()


def _called(run: _reach.Run, variables: Variables) -> Iterator[str]:
    """To name anything of a package but a constant counts as a call, unless it is known to leave no state behind."""
    if run.use.kind in ("store", "patch") or id(type(run.way[-1][1])) in ATOMS:
        return
    names = {*run.use.keywords, *(key for key, _ in run.way if type(key) is str)}
    names.update(getattr(it, "__name__", "") for _, it in run.way if type(it) in NAMED)
    for package in _packages((_module_of(it, variables) for _, it in run.way), variables):
        if _known.is_known(package):
            yield from [package] * _has_door(package, names)
        elif names.isdisjoint(_known.CARRIED.get(package, "").split()):
            yield package


def _has_door(package: str, names: set[str]) -> bool:
    return not names.isdisjoint(_known.DOORS.get(package, "").split())


def _is_as_it_was(use: Use, name: object, value: Any) -> bool:
    """Whether a package still has its own code under that name, since the statement was undone or has not run."""
    value = value.__func__ if type(value) in (classmethod, staticmethod) else value
    if type(value) is FunctionType:
        file = value.__code__.co_filename
        return value.__code__.co_name == name and (is_installed(file) or "<frozen" in file)
    if use.kind == "patch" and (value is ABSENT or issubclass(type(value), ModuleType)):
        # It was the name of a file or of a logger.
        return True
    cls = value if type(value) is type else type(value)
    return not cls.__flags__ & HEAP_TYPE and getattr(value, "__name__", ABSENT) == name


def _module_of(it: Any, variables: Variables) -> str:
    how, module, *_ = f"{variables.named.get(id(it), '- -')}".split()
    if how in ("module", "variable"):
        return module
    if type(it) is MethodType or (type(it) is BuiltinFunctionType and it.__module__ is None):
        return _module_of(it.__self__, variables)
    is_code = issubclass(type(it), type | FunctionType | BuiltinFunctionType)
    return str((it if is_code else type(it)).__module__)


def _packages(modules: Iterable[str], variables: Variables) -> set[str]:
    """Those that these are parts of. A compiled module of the user's is one by itself."""
    others = (it for it in [*modules] if it not in variables.parts.own)
    found = (it for it in others if issubclass(type(sys.modules.get(it)), ModuleType))
    return {it if it in variables.imports.files else _known.package(it) for it in found}


def _with_needs(packages: set[str], variables: Variables) -> set[str]:
    """These, and all that the unknown among them have imported."""
    found = {*packages}
    for package in (unread := [*packages]):
        if not _known.is_known(package):
            new = _needs(package, variables) - found
            found |= new
            unread += new
    return found


def _needs(package: str, variables: Variables) -> set[str]:
    modules = (it for name, it in _modules.loaded().items() if name.partition(".")[0] == package)
    held = (it for module in modules for it in [*_modules.variables(module).values()])
    code = (it for it in held if issubclass(type(it), ModuleType | type | FunctionType))
    return _packages({_module_of(it, variables) for it in code}, variables)
