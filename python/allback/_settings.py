"""What a client has set inside packages, such as `mp.dps = 40`. A job's processes get the same values.

A setting is what the user's code assigns, or what a well-known package gives to a getter. `_effects` refuses
a job that may need any other state.
"""

from __future__ import annotations

import contextvars
import decimal
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial, reduce
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from . import _assignments, _contents, _earlier, _modules, _parts, _seeds, _z3
from ._assignments import Step
from ._parts import ABSENT, ATOMS
from ._variables import Variables
from .errors import AllbackError

# The steps to a digest, which cannot be put in place. Only plans up to 7 have the first.
COMPARED = "effect", "seed", "drawn"


class Setting(NamedTuple):
    module: str
    # From the module to the value. The last may be the name of one that is `KNOWN`.
    steps: tuple[Step, ...]
    value: Any
    # Whether only an import has set it.
    is_imports: bool = False

    def apply(self) -> None:
        *way, last = self.steps
        try:
            holder = reduce(_take, way, sys.modules[self.module])
            now = ABSENT
            with suppress(AttributeError, LookupError):
                now = _take(holder, last)
            # A generator that is as in the clean import has been seeded by that, and the client has drawn since.
            if (repr(now) == repr(self.value)) == (last[0] == "drawn"):
                _put(holder, last, self.value)
        except Exception as error:
            name = _assignments.shown(self.module, way if last[0] in COMPARED else self.steps)
            raise AllbackError(f"`{name}` cannot be given the client's value: {error}") from error


def _of_decimals(decimal: Any) -> dict[str, Any]:
    context = decimal.getcontext()
    traps = [signal.__name__ for signal, is_on in context.traps.items() if is_on]
    return {name: getattr(context, name) for name in _parts.OF_DECIMALS} | {"traps": traps}


def _set_decimals(decimal: Any, values: dict[str, Any]) -> None:
    traps = {it: it.__name__ in values["traps"] for it in decimal.getcontext().traps}
    _parts.assign(decimal.getcontext(), values | {"traps": traps})


def _of_warnings(warnings: Any) -> list[tuple[Any, ...]] | None:
    """Its filters for Python's own warnings, if any makes an error. Others change only what is printed."""
    filters = [it for it in warnings.filters if it[2].__module__ == "builtins"]
    return filters if any(it[0] == "error" for it in filters) else None


def _set_warnings(warnings: Any, filters: list[tuple[Any, ...]] | None) -> None:
    of_packages = [it for it in warnings.filters if it[2].__module__ != "builtins"]
    warnings.resetwarnings()
    warnings.filters[:] = [*of_packages, *(filters or ())]


def _of_locale(locale: Any) -> dict[int, str] | None:
    """Python sets only `LC_CTYPE` by itself."""
    kinds = locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_NUMERIC, locale.LC_TIME
    return {it: name for it in kinds if (name := locale.setlocale(it)) != "C"} or None


def _of_mpmath(mpmath: Any) -> dict[tuple[str, str], Any] | None:
    usual = {("iv", "prec"): 53, ("mp", "trap_complex"): False}
    usual |= {(it, "pretty"): False for it in ("mp", "iv", "fp")}
    values = {(it, name): getattr(getattr(mpmath, it), name) for it, name in usual}
    return {k: v for k, v in values.items() if v != usual[k]} or None


def _set_attributes(module: Any, values: dict[tuple[str, str], Any]) -> None:
    for (holder, name), value in values.items():
        setattr(getattr(module, holder), name, value)


def _of_gmpy(gmpy: Any) -> dict[str, Any] | None:
    """What has a trap is a flag, and only tells what has happened."""
    now, usual = gmpy.get_context(), gmpy.context()
    values = {it: getattr(now, it) for it in dir(now) if not hasattr(now, f"trap_{it}")}
    return {
        k: v for k, v in values.items() if isinstance(v, int) and v != getattr(usual, k)
    } or None


# How to get and how to set what no assignment shows. None stands for the default.
KNOWN: dict[str, tuple[Callable[[Any], Any], Callable[[Any, Any], object]]] = {
    "_locale.names": (_of_locale, lambda it, names: [*map(it.setlocale, names, names.values())]),
    "csv.limit": (lambda it: it.field_size_limit(), lambda it, n: it.field_size_limit(n)),
    "socket.timeout": (lambda it: it.getdefaulttimeout(), lambda it, n: it.setdefaulttimeout(n)),
    "warnings.errors": (_of_warnings, _set_warnings),
    "decimal.context": (_of_decimals, _set_decimals),
    "mpmath.precision": (lambda it: it.mp.prec, lambda it, n: setattr(it.mp, "prec", n)),
    "mpmath.contexts": (_of_mpmath, _set_attributes),
    "gmpy2.context": (_of_gmpy, lambda it, values: _parts.assign(it.get_context(), values)),
    "z3.printers": (_z3.of_printers, lambda it, values: _set_attributes(it.z3printer, values)),
    "numpy.errors": (lambda it: it.geterr(), lambda it, how: it.seterr(**how)),
    "numpy.printing": (
        lambda it: {k: v for k, v in it.get_printoptions().items() if _is_plain(v)},
        lambda it, how: it.set_printoptions(**{**it.get_printoptions(), **how}),
    ),
    "sys.digits": (
        lambda it: it.get_int_max_str_digits(),
        lambda it, n: it.set_int_max_str_digits(n),
    ),
    "sys.recursion": (
        lambda it: it.getrecursionlimit(),
        lambda it, n: it.setrecursionlimit(max(n, it.getrecursionlimit())),
    ),
}
# Each thread has its own of these.
OF_THREADS = "decimal", "gmpy2", "numpy"


def here(
    variables: Variables, words: set[str], seeded: list[str]
) -> tuple[list[Setting], set[_assignments.Use]]:
    """Those of this client for a job whose code has these `words`, and the assignments that they stand for."""
    pairs = [*_assigned(variables, words)]
    assigned = sorted((it for _, it in pairs), key=lambda it: not it.is_imports)
    found = {(it.module, it.steps): it for it in assigned}
    settings = [*found.values(), *_of_z3(variables.imports), *_compiled(variables), *_known()]
    settings += (Setting(it, (("seed", it),), _seeds.digest(it)) for it in seeded)
    return settings, {use for use, _ in pairs}


def chosen(settings: list[Setting]) -> list[str]:
    """Those that make a job another one."""
    usual = {
        ("known", "decimal.context"): contextvars.Context().run(_of_decimals, decimal),
        ("known", "mpmath.precision"): 53,
    }
    for name in "numpy.errors", "numpy.printing":
        with suppress(Exception):
            usual["known", name] = contextvars.Context().run(KNOWN[name][0], sys.modules["numpy"])
    # What an import sets may be the time, and the files already count.
    later = (it for it in settings if not it.is_imports or it.module.partition(".")[0] == "z3")
    later = (it for it in later if it.steps[-1][0] not in COMPARED)
    return sorted(
        repr(it)
        for it in later
        if it.steps[0][0] != "known" or usual.get(it.steps[0], it.value) != it.value
    )


def restore_limits(settings: list[Setting]) -> None:
    """They come before the variables, which may have deep terms."""
    for setting in settings:
        if setting.module == "sys" and setting.steps[0][0] == "known":
            setting.apply()


def restore(settings: list[Setting]) -> None:
    by_module: dict[str, list[Setting]] = {}
    for setting in settings:
        by_module.setdefault(setting.module, []).append(setting)

    def apply(module: str) -> None:
        for setting in by_module[module]:
            setting.apply()

    _modules.after_import(by_module.__contains__, apply)


def _assigned(variables: Variables, words: set[str]) -> Iterator[tuple[_assignments.Use, Setting]]:
    for module, text in _assignments.texts(variables.imports):
        space = _modules.variables(sys.modules[module])
        staying = tuple(f"{it}." for it in variables.imports.stays_behind.get(module, ()))
        is_imported = module in variables.imports.files
        for use in _assignments.stores(text):
            is_imports = is_imported and use.is_at_top
            if f"{use}.".startswith(staying):
                continue
            # The statement may never have run, or its name may be a local variable's.
            with suppress(Exception):
                for it in _resolve(use, space, variables):
                    # A worker's own import knows its own paths better.
                    if _may_travel(it, words) and not (is_imports and "/" in repr(it.value)):
                        yield use, it._replace(is_imports=is_imports)


def _resolve(
    use: _assignments.Use, space: dict[str, Any], variables: Variables
) -> Iterator[Setting]:
    """The value inside a package that a statement sets."""
    it, steps = use.start(space)
    while not (place := _place(it, variables)):
        if not issubclass(type(it), ModuleType):
            return
        it = _modules.variables(it)[steps.pop(0)[1]]
    module, way = place[0], place[1]
    for step in steps:
        if issubclass(type(it), ModuleType):
            module, way = it.__name__, ()
        it, way = _take(it, step), (*way, step)
    yield Setting(module, way, it)


def _of_z3(imports: _modules.Imports) -> Iterator[Setting]:
    """One that was set before this package was imported is among the words of the user's texts."""
    if _z3.CORE in sys.modules:
        texts = [os.fsdecode(it) for _, it in _assignments.texts(imports) if _z3.CAME_FIRST]
        text = "\n".join(texts)
        more = _z3.KEY.findall(text) if "set_param" in text or "set_option" in text else []
        for key, value in _z3.parameters(sys.modules["z3"], {*more}).items():
            yield Setting("z3", (("z3", key),), value)


def _place(it: Any, variables: Variables) -> tuple[str, tuple[Step, ...]] | None:
    """Where a package has it, if it is one's."""
    how, module, name, *_ = f"{variables.named.get(id(it), '- -')} -".split()
    if issubclass(type(it), type | FunctionType):
        how, module, name = "variable", it.__module__, it.__qualname__
    if how not in ("module", "variable") or module in variables.parts.own:
        return None
    return module, tuple((".", part) for part in name.split(".") if how == "variable")


def _may_travel(it: Setting, words: set[str]) -> bool:
    """A text may be a password, so the job's code must name its package, or its variable of the environment."""
    first = it.steps[0][1]
    if not _is_plain(it.value) or (it.module == "sys" and first in _contents.OF_THE_PROCESS):
        return False
    if (it.module, first) == ("os", "environ"):
        return it.steps[-1][1] in words
    has_text = any(mark in repr(it.value) for mark in "'\"")
    return not has_text or f"import {it.module.partition('.')[0]}" in words


def _compiled(variables: Variables) -> Iterator[Setting]:
    """The plain variables of the user's compiled modules."""
    for module in variables.imports.files.keys() - variables.modules.keys():
        staying = variables.imports.stays_behind.get(module, ())
        for name, value in _parts.entries(sys.modules[module]).items():
            is_path = type(value) is str and os.path.isabs(value)
            if _is_plain(value) and not (name.startswith("__") or is_path or name in staying):
                yield Setting(module, ((".", name),), value)


def _known() -> Iterator[Setting]:
    is_main = threading.current_thread() is threading.main_thread()
    for name, (get, _) in KNOWN.items():
        module = name.partition(".")[0]
        # It may be a module of the user's, or another version.
        with suppress(Exception):
            value = (ask := partial(get, sys.modules[module]))()
            # Another thread that has set nothing must not undo what a module's top has set.
            if is_main or module not in OF_THREADS or value != contextvars.Context().run(ask):
                yield Setting(module, (("known", name),), value)


def _take(holder: Any, step: Step) -> Any:
    match step:
        case ".", name:
            return getattr(holder, name)
        case "known", name:
            return KNOWN[name][0](holder)
        case "z3", name:
            return holder.get_param(name)
        case "effect", _:
            return _earlier.effect_of(holder)
        case "seed" | "drawn", module:
            return _seeds.digest(module)
    return holder[step[1]]


def _put(holder: Any, step: Step, value: Any) -> None:
    match step:
        case ".", name:
            setattr(holder, name, value)
        case "known", name if value is None and name not in ("warnings.errors", "socket.timeout"):
            raise AllbackError("an import has changed it, and the client has undone that")
        case "known", name:
            KNOWN[name][1](holder, value)
        case "z3", name:
            holder.set_param(name, value)
        case "effect", _:
            raise AllbackError(
                "make that call at the top of a module, or in the task. If no task needs it, "
                "name it in `__stays_behind__`"
            )
        case "seed" | "drawn", module:
            _seeds.forbid_draws(module)
        case _, key:
            holder[key] = value


def _is_plain(it: Any, depth: int = 3) -> bool:
    if type(it) in (tuple, list, set, frozenset, dict):
        parts = it.items() if type(it) is dict else it
        return depth > 0 and len(it) <= 1000 and all(_is_plain(part, depth - 1) for part in parts)
    return id(type(it)) in ATOMS
