"""Refuses a job that uses a package which its client may have changed, unless that is declared.

A `_known` package is compared with a clean import. Of any other, to name it counts. See journal/known-packages.md.
"""

from __future__ import annotations

import functools
import sys
from collections.abc import Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

from . import _assignments, _code, _known, _modules, _package_state, _reach, _seeds, _unshipped
from ._assignments import Use
from ._parts import ABSENT, ATOMS
from ._variables import Variables
from .errors import AllbackError

NAMED = FunctionType, BuiltinFunctionType, MethodType, type
# Code with one of these words may fetch anything from a module that it holds, and a pickle may name any module.
FETCHERS = _reach.LOOKUPS | {"vars", "__dict__", "attrgetter", "methodcaller", "getmembers"}
PICKLERS = frozenset(["pickle", "cloudpickle", "dill", "joblib", "shelve"])


def used_by_job(variables: Variables, words: set[str], given: Iterable[object]) -> set[str]:
    """The packages, for a job whose code has these `words` and whose arguments have what is `given`."""
    modules = {it.removeprefix("import ") for it in words if it.startswith("import ")}
    modules.update(_module_of(it, variables) for it in given)
    if PICKLERS & {*map(_known.package, modules)} and words & {
        "load",
        "loads",
        "Unpickler",
        "open",
    }:
        modules |= _imports_of(it for _, it in _assignments.texts(variables.imports))
    elif words & FETCHERS:
        modules |= _imports_of(_unshipped.closure(modules & variables.modules.keys()).values())
    if words & {"import_module", "__import__", "eval", "exec"}:
        # It may choose any solver by a computed name. One of Python's own modules is spelt out.
        own = {it for it in [*sys.modules] if it.partition(".")[0] in sys.stdlib_module_names}
        modules.update({*sys.modules} - (own - words))
    return _packages(modules, variables)


def may_be_used(variables: Variables) -> set[str]:
    """All that the user's texts import. One that a job uses besides costs another clean import."""
    modules = _imports_of(it for _, it in _assignments.texts(variables.imports))
    return with_all_needs(_packages(modules, variables), variables)


def with_all_needs(used: set[str], variables: Variables) -> set[str]:
    return _with_needs(used, variables) | _known.ALWAYS


def seeded_by(runs: list[_reach.Run], variables: Variables) -> list[str]:
    """The modules whose generators these may have seeded, by themselves or inside a package."""
    found = {*_seeds.seeded_by(it.way[-1][1] for it in runs if it.use.kind != "store")}
    if runs and (inside := _seeds.in_packages()):
        called = _with_needs({package for package, _ in _named(variables, runs)}, variables)
        found.update(*(inside[it] for it in called & inside.keys()))
    return sorted(it for it in found if not _reach.is_declared(it, variables))


def given_by_imports(
    variables: Variables, reach: _reach.Reach, used: set[str]
) -> tuple[set[str], set[tuple[str, int]]]:
    """The names and the lines from which an import may give a value to a `used` package, which nothing shows later."""
    keepers = (used - sys.stdlib_module_names - _known.OF_THE_PROCESS) | (used & {"random"})

    def gives(run: _reach.Run, owners: tuple[str, ...]) -> bool:
        # A call of a known one is made for its value, if a variable takes that.
        is_bare = owners in ((), (run.use.name,))
        met = _packages((_module_of(it, variables) for _, it in run.way if is_bare), variables)
        return not keepers.isdisjoint([*filter(_known.is_known, met), *_touched(run, variables)])

    tops = reach.imports if keepers else []
    giving = [it for it in tops if any(gives(run, it[0][0].owners) for run in it[2])]
    # Conditions and loops fill no variable.
    giving += [it for it in tops if not it[0][0].owners and any(it[1] == at[1] for at in giving)]
    lines = {(module, use.line) for uses, module, _ in giving for use in uses}
    return _reach.names_in((run for it in giving for run in it[2]), variables), lines


def refuse_changes(
    variables: Variables,
    runs: list[_reach.Run],
    used: set[str],
    carried: set[Use],
    clean: Iterable[_package_state.Digests],
) -> None:
    """The job has `used` these packages, and the `carried` assignments among the client's `runs` travel with it.

    Each of the `clean` imports is more like a job's process than the one before.
    """
    unknown = {it for it in used if not (_known.is_known(it) or _reach.is_declared(it, variables))}
    used, causes = with_all_needs(used, variables), dict[str, str]()
    needs = functools.cache(lambda it: _with_needs({it}, variables) if unknown else set())
    sent = {id(it.holder) for it in variables.all.values() if it.kind == "contents"}
    left = (it for it in runs if it.use not in carried)
    left = (it for it in left if sent.isdisjoint(id(part) for _, part in it.way))
    for package, cause in _named(variables, [*left]):
        if package in used or unknown & needs(package):
            causes.setdefault(package, f"by {cause}")
    now = _package_state.here(sorted(used), variables.parts.own, sent)
    now = {package: it for package, it in now.items() if not _reach.is_declared(package, variables)}
    differing = (_package_state.differences(now, it) for it in clean)
    changed = {it for it in next(differing) if not _reach.is_declared(it, variables)}
    while changed and (still := next(differing, None)) is not None:
        changed &= still
    for name in sorted(changed, key=lambda it: (len(it), it)):
        causes.setdefault(_known.package(name), f"in `{name}`")
    if causes := {k: v for k, v in causes.items() if not _reach.is_declared(k, variables)}:
        own = variables.imports.stays_behind.get(variables.imports.script or "__main__", [])
        listed = "; ".join(f"{package}, {cause}" for package, cause in causes.items())
        raise AllbackError(
            f"this program may have changed what its job uses too: {listed}. State inside a "
            "package does not travel. So make all definitions and settings that tasks need at the "
            "top of a module, in the task, or in the `@allback.setup` of an `allback.Program`. "
            "A top does not count after an edit without a reload, or if it reads what you have changed. "
            f"If no task needs the rest, say `__stays_behind__ = {[*own, *causes]}`"
        )


def _imports_of(texts: Iterable[str | bytes]) -> set[str]:
    return {it for text in texts for code in _code.of(text) for it in _code.imports_of(code, "")}


def _named(variables: Variables, runs: list[_reach.Run]) -> Iterator[tuple[str, str]]:
    """Each package whose hidden state the client may have changed, and where."""
    for run in runs:
        yield from ((it, str(run)) for it in _touched(run, variables))
    if any(it.use.kind == "call" and it.use.last in _reach.UNSEEN for it in runs):
        spaces = map(_modules.variables, variables.modules.values())
        pairs = (it for space in spaces for it in [*space.items()] if not it[0].startswith("__"))
        modules = {*variables.imported, *(_module_of(it, variables) for _, it in pairs)}
        words = _reach.unseen_words(variables.imports)
        spelt = {package for name, package in _compiled_setters() if name in words}
        for package in sorted(_packages(modules, variables)):
            if package in spelt or not _known.is_known(package):
                yield package, "code without a text, as at a prompt"


def _touched(run: _reach.Run, variables: Variables) -> Iterator[str]:
    """To name anything of an unknown package counts, but for reading a constant. So does a write to a known one's cache."""
    last = run.way[-1][1]
    if run.use.kind == "patch" and (last is ABSENT or issubclass(type(last), ModuleType)):
        # It was the name of a file or of a logger.
        return
    if run.use.kind not in ("store", "patch") and id(type(last)) in ATOMS:
        return
    yield from _hidden_state_of(last)
    for package in _packages((_module_of(it, variables) for _, it in run.way), variables):
        if not _known.is_known(package):
            names = {key for key, _ in run.way if type(key) is str}
            names.update(getattr(it, "__name__", "") for _, it in run.way if type(it) in NAMED)
            yield from [package] * names.isdisjoint(_known.CARRIED.get(package, "").split())
        elif run.use.kind != "read" and run.use.origin.startswith(package):
            data = (key for key, it in run.way if hasattr(type(it), "__getitem__"))
            yield from [package] * ("cache" in str([*data]).lower())


def _compiled_setters() -> Iterator[tuple[str, str]]:
    """The name and the package of each function that has a `_hidden_state_of`."""
    for module, holder in _modules.loaded().items():
        if _known.package(module) in _known.COMPILED:
            for name, it in [*_modules.variables(holder).items()]:
                yield from ((name, package) for package in _hidden_state_of(it))


def _hidden_state_of(it: object) -> list[str]:
    """The known package in which this compiled function may change what no variable shows."""
    if type(it) is not BuiltinFunctionType or not it.__module__:
        return []
    package = _known.package(it.__module__)
    return [package] * _known.may_keep_state(package, it.__name__)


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
