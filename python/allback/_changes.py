"""What has changed in the user's modules since a notebook imported them, which travels with its jobs.

A module travels as its file, from which a worker makes what the notebook had just after the import.
So the module's variables are noted then, with the attributes of its classes, functions and plain
objects. Those that differ at `submit` are set in the worker, whoever changed them: nothing tells
a cache from a setting. If one cannot travel, the job is refused, unless its module lets it stay behind.
"""

from __future__ import annotations

import _abc  # type: ignore[import-not-found]
import ast
import copyreg
import enum
import functools
import gc
import hashlib
import importlib
import io
import pickle
import sys
import threading
import traceback
import warnings
import weakref
from abc import ABCMeta
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from importlib.machinery import SourceFileLoader
from itertools import chain
from logging import Handler
from types import (
    BuiltinMethodType,
    CellType,
    CodeType,
    FunctionType,
    GeneratorType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple, NoReturn, cast

from . import _chance, _modules, _script, _sources
from ._by_value import (
    CACHE,
    MARKERS,
    METHODS,
    OWN_WAYS,
    SCALARS,
    WEAK_TABLES,
    is_dispatcher,
    is_in_own_file,
    may_intern,
    reduce_weak_table,
    register,
)
from ._pickling import PROTOCOL
from ._task import TASKS
from .errors import AllbackError

# The variable in which a module names those of its own that a worker is to make for itself.
STAYS = "__stays_behind__"
CHANGED = "has changed since its import"
# What lies further from its module is compared, and travels, as a whole.
MAX_DEPTH = 8
# A pickler may recurse at least so deep. A thread's stack has room for twice that.
MAX_RECURSION = 5000
DEFAULTS = "__defaults__", "__kwdefaults__"
# Where `abc` and `functools.singledispatch` remember what they have looked up.
PYTHONS_CACHES = "_abc_impl", "_clear_cache"
# The attribute that stands for the classes which are registered with an abstract one.
REGISTERED = "register()"
# Calling any other method of a value may change it.
READING_METHODS = {"get", "items", "keys", "values", "copy", "index", "count"}

# The names of a module and of the attributes that lead from it. A closure's cell has a number.
Place = tuple[Any, ...]
# For each attribute of a holder, the objects in it that could be told from their copies.
Parts = dict[Any, dict[int, object]]


class _Holder:
    """A module, or what its import has made, with digests of its attributes."""

    def __init__(self, it: object, place: Place) -> None:
        self.it, self.place = it, place
        self.imported: dict[Any, bytes | None] = {}
        # As they were once the modules that were importing it had run too.
        self.settled: dict[Any, bytes | None] = {}
        # As later imports alone have left them, each with the modules that the notebook has imported.
        self.left_by: dict[Any, tuple[bytes | None, set[str]]] = {}
        # The module that the notebook was importing as this one settled, if that is known.
        self.importer: str | None = None
        # All whose identity is in those, so that nothing else gets that.
        self._kept: dict[int, object] = {}
        self._left: dict[Any, object] = {}
        # The identities of the attributes that the import has made.
        self.made = {name: id(value) for name, value in _attributes(it).items()}
        # The numbers and texts that the import has left in caches, by those attributes' names.
        self.cached = {
            name: [
                (key, result)
                for key, result in [*_results_of(value).items()]
                if _script.is_plain((key, result))
                and type(result) in SCALARS
                and _is_plain_data(key)
            ]
            for name, value in _attributes(it).items()
            if _results_of(value)
        }

    def cleared(self) -> Iterator[Entry]:
        """Those that are gone, with `Entry` as their result, or that differ now. Each has its cache's place."""
        values = _attributes(self.it) if self.cached else {}
        for name, entries in self.cached.items():
            results = _results_of(values.get(name))
            for key, result in entries if id(values.get(name)) == self.made.get(name) else ():
                now = results.get(key, Entry)
                if now is not result and not (type(now) is type(result) and now == result):
                    yield Entry((*self.place, name), key, now if type(now) in SCALARS else Entry)

    def digests(self, *, to_keep: bool, parts: Parts | None = None) -> dict[Any, bytes | None]:
        """They change with all that would travel, and mean nothing in another process."""

        def identity(value: object, must: bool) -> int | None:
            if not (must or id(value) in self._kept or (to_keep and id(value) in _holders)):
                return None
            return id(self._kept.setdefault(id(value), value) if to_keep else value)

        digests: dict[Any, bytes | None] = {}
        with _careful_pickling():
            for name, value in _attributes(self.it).items():
                digests[name], met = _digest(value, identity)
                if parts is not None and (own := _with_identity(met)):
                    parts[name] = own
        return digests

    def changes(self, before: dict[Any, bytes | None], parts: Parts | None = None) -> list[Change]:
        values, now = _attributes(self.it), self.digests(to_keep=False, parts=parts)
        changed = [name for name in values if now.get(name) != before.get(name)]
        # A change to `os.environ` or the like is one to its package, whatever else names it.
        changed = [
            name
            for name in changed
            if self.made.get(name) != id(values[name]) or not _is_a_packages(values[name])
            if not issubclass(type(values[name]), Handler)
        ]
        gone = [Change(self.place, name, ()) for name in before if name not in values]
        changes = [*gone, *(Change(self.place, name, (values[name],)) for name in changed)]
        return [it for it in changes if not it.stays_behind()]

    def credit(self, module: str, before: dict[Any, bytes | None]) -> None:
        """The import of `module` has made what differs from `before`."""
        for name, digest in self.digests(to_keep=False).items():
            expected, modules = self.left_by.get(name, (self.settled.get(name), set()))
            if digest != before.get(name) == expected:
                self.left_by[name] = digest, {*modules, module}
                self._left[name] = _attributes(self.it).get(name)

    def made_by(self, modules: set[str]) -> set[Any]:
        """The attributes that are as the imports of these modules alone have left them."""
        left = self.settled_by(modules)
        return {
            name
            for name, digest in self.digests(to_keep=False).items()
            if digest == left.get(name)
            if self.importer in modules or self.settled.get(name) == self.imported.get(name)
        }

    def settled_by(self, modules: set[str]) -> dict[Any, bytes | None]:
        left = {name: it for name, (it, by) in self.left_by.items() if by <= modules}
        return self.settled | left

    def doubt(self, names: Iterable[object]) -> None:
        """These count as changed, whatever they are."""
        for name in names:
            self.imported[name] = self.settled[name] = None
            self.left_by.pop(name, None)


class Change(NamedTuple):
    """One attribute. It has no value if it has been deleted."""

    place: Place
    name: Any
    values: tuple[object, ...]

    def __str__(self) -> str:
        return ".".join(it for it in (*self.place, self.name) if isinstance(it, str))

    def is_the_notebooks(self) -> bool:
        """Whether no module's own code writes to it, as that would to a cache or a counter."""
        words = {*self.place[1:], self.name}
        sources = filter(None, map(_sources.of, list(_noted)))
        is_in_function = any(type(it) is int or it in DEFAULTS for it in words)
        is_written = any(words & _written_by(it.text) for it in sources)
        return not (is_in_function or is_written)

    @property
    def path(self) -> str:
        """Within its module."""
        return str(self).removeprefix(f"{self.place[0]}.")

    def stays_behind(self) -> bool:
        """Whether its module names it, or something that it is an attribute of."""
        return any(f"{self.path}.".startswith(f"{it}.") for it in _staying(self.place[0]))


class Entry(NamedTuple):
    """What a function under `functools.cache` has returned. This class stands for `KEYWORDS` in its key."""

    cache: Any
    key: Any
    result: object


_noted: dict[str, list[_Holder]] = {}
# The same, by their identities.
_holders: dict[int, _Holder] = {}
# The arrays that imports have made, by their identities, with their places.
_arrays: dict[int, tuple[weakref.ref[Any], Place]] = {}
# Likewise their random generators, each as it was then.
_generators: dict[int, tuple[object, Place, _chance.Seeding]] = {}
# What `_inner_state` has found, by each object's identity.
_last_read: dict[int, object] = {}
# The modules that were imported before this package.
_noted_early: set[str] = set()
# The modules that have been imported by one which is still running.
_unsettled: list[str] = []
# The holders of earlier modules that those name, with their digests from before they ran.
_before: dict[_Holder, dict[Any, bytes | None]] = {}


def note_imports() -> None:
    """From now on, and of the modules that are there."""
    bootstrap = vars(sys.modules["_frozen_importlib"])
    tell, reload = bootstrap["_verbose_message"], bootstrap["_exec"]
    usual_code = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        code = usual_code(loader, name)
        if code and _noted and _is_watched(name):
            with suppress(Exception):
                _before_import(name, code)
        return code

    # Unlike a loader's methods, this is called after the imports that are under way too.
    def after_import(message: str, *arguments: Any, **options: Any) -> None:
        tell(message, *arguments, **options)
        if message == "import {!r} # {!r}" and _is_watched(arguments[0]):
            with _harmless(arguments[0]):
                _note(arguments[0])
                _settle()
        elif message == "import {!r} # {!r}":
            _script.note(arguments[0])

    def around_reload(spec: Any, module: ModuleType) -> Any:
        changes = [it for it in _changes([spec.name]) if it.place == (spec.name,)]
        reloaded = reload(spec, module)
        if _is_watched(spec.name):
            # A reload leaves what the file does not set.
            left = [name for _, name, it in changes if it and vars(module).get(name) is it[0]]
            with _harmless(spec.name):
                _note(spec.name, lambda place, _: place[1] not in left)
                _settle()
                _holders[id(module)].doubt(left)
        else:
            _script.note(spec.name)
        return reloaded

    has_changes = False
    for name in list(sys.modules):
        if _is_watched(name) and not _is_running(sys.modules[name]):
            with _harmless(name):
                _note_early(name)
                _noted_early.add(name)
                if has_changes:
                    _doubt_what_follows([name])
                has_changes |= any(None in it.settled.values() for it in _noted[name])
        elif not _is_running(sys.modules.get(name)):
            _script.note(name, is_early=True)
    _unsettled.clear()
    if _noted and _has_others_running(""):
        with suppress(Exception):
            _note_before(_noted)
    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]
    if _may_be_notebook():
        _chance.note_seeds()
    bootstrap["_verbose_message"], bootstrap["_exec"] = after_import, around_reload


def since_settled(modules: Iterable[str], *, in_any_order: bool = False) -> list[Change]:
    """What a worker that has imported these modules by itself would lack.

    `in_any_order` leaves out what one's import has done to another that the notebook had imported before.
    """
    if _sources.of("__main__"):
        return _since_script_began([*modules], in_any_order)
    if not _noted:
        return []
    used = {it.module for it in _sources.closure(modules)}
    return _changes(used, settled_by=used if in_any_order else set())


def _since_script_began(modules: list[str], is_unshipped: bool) -> list[Change]:
    """Workers may have been given the script, and so have run its top. That is likely only if it has tasks."""
    has_tasks = any(task._module == "__main__" for task in TASKS.values())
    changes = [Change((it[0],), it[1], it[2:3]) for it in of_script(modules, has_tasks)]
    if changes and is_unshipped:
        sure = [Change((it[0],), it[1], it[2:3]) for it in of_script(modules, True)]
        sure = [it for it in sure if _script.is_named(it.name, modules)]
        if not sure:
            warnings.warn(
                f"this script sets `{changes[0]}`, and its job is not shipped, so only workers "
                "that were given the script have that value",
                stacklevel=5,
            )
        return sure
    return changes


def of_script(modules: Iterable[str], is_imported: bool) -> list[_script.Setting]:
    """Those that travel. `is_imported` says that the worker runs the script's top."""
    settings = (it for it in _script.settings(modules, is_imported) if it[1] != STAYS)
    return [it for it in settings if not Change((it[0],), it[1], ()).stays_behind()]


class Travelling:
    """Chooses what travels with one job.

    Whatever is pickled arrives as a copy. So an attribute that has such an object travels too, even
    if it has not changed: otherwise the worker would have two objects where the notebook has one.
    """

    def __init__(self, dumps: Callable[[object], bytes]) -> None:
        self.changes: list[Change] = []
        self.entries: list[Entry] = []
        # The identities of the modules' generators that the notebook's own values lead to.
        self.named: set[int] = set()
        self._dumps = dumps
        self._modules: set[str] = set()
        # The attributes that stay behind so far, each with the objects that it has.
        self._others: list[tuple[Change, dict[int, object]]] = []
        self._caches: dict[int, Any] = {}
        self._remembered: set[tuple[int, int]] = set()

    def add(self, modules: Iterable[str], pickled: dict[int, object]) -> bool:
        """Says whether more travels now. `pickled` has all that does so far, by its identity."""
        if _sources.of("__main__"):
            return False
        before = len(self.changes) + len(self.entries)
        if not before:
            self.named = _generators.keys() & pickled.keys()
        new = {*modules} - self._modules
        self._modules |= new
        for module in sorted(new):
            for holder in _noted.get(module, ()):
                parts: Parts = {}
                for change in self._take(holder.changes(holder.imported, parts), CHANGED, holder):
                    parts.pop(change.name, None)
                self.entries += holder.cleared()
                values = _attributes(holder.it)
                self._caches |= {id(it): it for it in values.values() if type(it) is CACHE}
                for name in parts.keys() & values.keys():
                    self._others.append((Change(holder.place, name, (values[name],)), parts[name]))
        shared = [it for it, parts in self._others if not parts.keys().isdisjoint(pickled.keys())]
        self._others = [it for it in self._others if not _is_among(it[0], shared)]
        shared = sorted((it for it in shared if not it.stays_behind()), key=lambda it: repr(it[:2]))
        self._take(shared, "shares an object with what travels")
        self._caches |= {id(it): it for it in pickled.values() if type(it) is CACHE}
        for cache in self._caches.values():
            self._take_entries(cache, pickled)
        return len(self.changes) + len(self.entries) > before

    def _take(
        self, changes: list[Change], need: str, holder: _Holder | None = None
    ) -> list[Change]:
        """Those that travel. One of `holder` that cannot is not missed if the job's imports make it."""
        whys = [(it, self._hindrance(it)) for it in changes]
        unfit = [(it, why) for it, why in whys if why]
        made = holder.made_by(self._modules) if holder and unfit else ()
        if lost := [(it, why) for it, why in unfit if it.name not in made]:
            refuse([it for it, _ in lost], lost[0][1], need)
        fit = [it for it, why in whys if not why]
        self.changes += fit
        return fit

    def _hindrance(self, change: Change) -> str | None:
        try:
            with _careful_pickling():
                self._dumps(change.values)
                _try_unpickling(change)
        except Exception as error:  # noqa: BLE001
            return f"it cannot be pickled ({error})"
        return None

    def _take_entries(self, cache: Any, pickled: dict[int, object]) -> None:
        """A function under `functools.cache` must go on giving the very objects that travel."""
        found = []
        for key, result in list(_entries_of(cache).items()):
            is_new = (id(cache), id(key)) not in self._remembered
            if is_new and id(result) in pickled and _with_identity([result]):
                self._remembered.add((id(cache), id(key)))
                found.append(Entry(cache, _swapped(key, KEYWORDS, Entry), result))
        with suppress(Exception):
            self._dumps(found)
            self.entries += found


def refuse(changes: list[Change], why: str, need: str = CHANGED) -> NoReturn:
    """`why` says what keeps the first from travelling, and `need` why it should."""
    module = changes[0].place[0]
    paths = [*_staying(module), *dict.fromkeys(it.path for it in changes if it.place[0] == module)]
    raise AllbackError(
        f"`{changes[0]}` {need}, and cannot travel with the job, since {why}. "
        "Make that change in the task or in the file, and reload that. If a worker makes it for "
        f"itself, as it would a cache or a connection, set `{module}.{STAYS} = {paths}`, "
        "and add any variable that says that it has been made"
    )


def classes_of(modules: Iterable[str]) -> list[type]:
    """Those that their imports have made."""
    made = (holder.it for module in sorted(modules) for holder in _noted.get(module, ()))
    return [cast(type, it) for it in made if issubclass(type(it), type)]


def _staying(module: str) -> list[str]:
    named = getattr(sys.modules.get(module), "__dict__", {}).get(STAYS, ())
    return [named] if isinstance(named, str) else [*named]


def _is_among(change: Change, changes: list[Change]) -> bool:
    return any(change[:2] == it[:2] for it in changes)


def reduce(value: Any, named: Container[int] | None) -> Any:
    """An object that an import has made stands for the worker's own, since `is` may compare them.

    `named` is `Travelling.named`. Until that is known, any generator may need its module.
    """
    if type(value) in (MethodType, BuiltinMethodType) and _chance.is_generator(value.__self__):
        # Such as `random.randint`, which must draw from the generator that `random.seed` seeds.
        home, name = sys.modules.get(type(value.__self__).__module__), value.__name__
        if getattr(home, name, None) is value:
            return getattr, (home, name)
        if getattr(value.__self__, name, None) == value:
            return getattr, (value.__self__, name)
    if id(value) in _generators:
        _, (module, *names), imported = _generators[id(value)]
        now = _chance.seeding_of(value)
        # It may have been seeded or drawn from before anything could see that.
        is_in_doubt = module in _noted_early and now.state and now.mark == imported.mark
        if is_in_doubt and (named is None or id(value) in named):
            imported = _chance.Seeding()
        if module in sys.modules and not (is_in_doubt and now == imported):
            change = Change((module, *names[:-1]), names[-1], ())
            how = (
                () if change.stays_behind() else (str(change), *_chance.resumption(value, imported))
            )
            return _resume, (sys.modules[module], names, *how)
    array, (module, *names) = _arrays.get(id(value), (None, [""]))
    if array and id(array()) == id(value) and module in sys.modules:
        return _overwrite, (sys.modules[module], names, value.view())
    holder = _holders.get(id(value))
    if not holder or _is_code(value) or holder.place[0] not in sys.modules:
        return NotImplemented
    module, *names = holder.place
    changes = (Change(holder.place, name, (it,)) for name, it in _attributes(value).items())
    attributes = {it.name: it.values[0] for it in changes if not it.stays_behind()}
    return _find, (sys.modules[module], names), attributes, None, None, _fill


def apply(changes: list[Change], entries: Iterable[Entry] = ()) -> None:
    """In a worker."""
    holders: list[Any] = [_find(importlib.import_module(it[0][0]), it[0][1:]) for it in changes]
    for holder, (_, name, values) in zip(holders, changes, strict=True):
        if type(name) is int:
            holder, name = holder.__closure__[name], "cell_contents"
        # Its class has already had its say.
        base: Any = type if isinstance(holder, type) else object
        if values and name == "registry" and is_dispatcher(holder):
            register(holder, cast(Any, values[0]))
        elif values and name == REGISTERED:
            for cls in cast(Any, values[0]):
                ABCMeta.register(holder, cls)
        elif values:
            base.__setattr__(holder, name, *values)
        else:
            with suppress(AttributeError):
                base.__delattr__(holder, name)
    for cache, key, result in entries:
        if type(cache) is tuple:
            with suppress(KeyError):
                results = _results_of(_find(importlib.import_module(cache[0]), cache[1:]))
                results.pop(key, None)
                results |= {} if result is Entry else {key: result}
        else:
            _entries_of(cache)[_swapped(key, Entry, KEYWORDS)] = result


class Settings:
    """Has the changes to numbers and texts made first, since unpickling the rest may run code."""

    def __init__(self, changes: list[Change]) -> None:
        places = [*(it.place for it in _holders.values()), *(it for _, it in _arrays.values())]
        places += (it for _, it, _ in _generators.values())
        leading = {it[:n] for it in places for n in range(len(it) + 1)}
        plain = (it for it in changes if it.values and type(it.values[0]) in SCALARS)
        self._changes = [it for it in plain if (*it.place, it.name) not in leading]

    def __reduce__(self) -> tuple[Any, ...]:
        return apply, (self._changes,)


def _is_watched(name: str) -> bool:
    module = sys.modules.get(name)
    if type(module) is not ModuleType or name == "__main__" or module.__name__ != name:
        return False
    is_worker = _sources.is_pinned or _modules.is_shipped
    if is_worker or not _sources.is_users(vars(module)):
        return False
    return _may_be_notebook()


def _may_be_notebook() -> bool:
    """A script that runs now may be followed by a prompt."""
    return hasattr(sys, "ps1") or bool(sys.flags.interactive) or not _modules.of("__main__")


@contextmanager
def _harmless(module: str) -> Iterator[None]:
    """An import must not fail for what its objects do as they are looked at."""
    try:
        yield
    except Exception as error:  # noqa: BLE001
        _forget(module)
        warnings.warn(f"changes to `{module}` will not travel with jobs: {error!r}", stacklevel=1)


@contextmanager
def _careful_pickling() -> Iterator[None]:
    """A pickler leaves much garbage to count, and Python 3.11 lets it recurse until the process dies."""
    limit, collects = sys.getrecursionlimit(), gc.isenabled()
    # The limit holds for all threads, and one of those may have lowered it in this way.
    depths = (len([*traceback.walk_stack(it)]) for it in sys._current_frames().values())
    is_high = sys.version_info < (3, 12) and limit > 2 * MAX_RECURSION
    if is_high := is_high and limit > 2 * (lower := 2 * max(depths) + MAX_RECURSION):
        sys.setrecursionlimit(lower)
    gc.disable()
    try:
        yield
    finally:
        if collects:
            gc.enable()
        if is_high:
            sys.setrecursionlimit(limit)


def _is_running(module: object) -> bool:
    spec = vars(module).get("__spec__") if type(module) is ModuleType else None
    return bool(getattr(spec, "_initializing", False))


def _note(module: str, is_imported: Callable[[Place, object], bool] = lambda *_: True) -> None:
    """`is_imported` says whether a worker's import will have made the like of something in its place."""
    _forget(module)
    # What it has taken from another module may be the notebook's, where a worker has another.
    others = (vars(it[0].it).values() for it in list(_noted.values()) if it)
    taken = {*chain.from_iterable(map(id, [*it]) for it in others)}
    holders = _noted[module] = []
    unread: list[tuple[object, Place]] = [(sys.modules[module], (module,))]
    for it, place in unread:
        if id(it) not in _holders:
            holders.append(_holders.setdefault(id(it), _Holder(it, place)))
            attributes = _attributes(it).items() if len(place) < MAX_DEPTH else ()
            parts = [
                (name, part) for name, part in attributes if id(part) not in taken or _is_code(part)
            ]
            inner = ((part, (*place, name)) for name, part in parts if _is_holder(part))
            unread += ((part, at) for part, at in inner if is_imported(at, part))
            for name, part in parts:
                if _is_array(part) and is_imported(at := (*place, name), part):
                    known = _arrays.get(id(part))
                    if not known or known[0]() is not part:
                        _arrays[id(part)] = weakref.ref(part), at
                if _chance.is_generator(part) and is_imported(at := (*place, name), part):
                    _chance.note_import(part)
                    _generators.setdefault(id(part), (part, at, _chance.seeding_of(part)))
    # Only now, since a holder is digested by its identity.
    for holder in holders:
        holder.imported = holder.digests(to_keep=True)
        holder.settled = {**holder.imported}
    _unsettled.append(module)


def _forget(module: str) -> None:
    _noted_early.discard(module)
    for holder in _noted.pop(module, ()):
        del _holders[id(holder.it)]
    for key in [key for key, (_, place) in _arrays.items() if place[0] == module]:
        del _arrays[key]
    for key in [key for key, (_, place, _) in _generators.items() if place[0] == module]:
        del _generators[key]


def _has_others_running(module: str) -> bool:
    others = (it for name, it in list(sys.modules.items()) if name != module)
    return any(_is_running(it) and _sources.is_users(vars(it)) for it in others)


def _before_import(module: str, code: CodeType) -> None:
    """It may act on the modules that it names, as by filling a registry, and so will a worker's import."""
    if not _has_others_running(module):
        _before.clear()
    words = {word for name in code.co_names for word in name.split(".")}
    named = (it for it in list(_noted) if it.rpartition(".")[2] in words and it not in _unsettled)
    _note_before({it.module for it in _sources.closure(named)} - {*_unsettled, module})


def _note_before(modules: Iterable[str]) -> None:
    for holder in (it for module in modules for it in _noted.get(module, ())):
        if holder not in _before:
            _before[holder] = holder.digests(to_keep=False)


def _settle() -> None:
    """If the notebook's own `import` has ended."""
    if _has_others_running(_unsettled[-1]):
        return
    while _before:
        holder, digests = _before.popitem()
        holder.credit(_unsettled[-1], digests)
    new = [*dict.fromkeys(_unsettled)]
    _unsettled.clear()
    for holder in (it for module in new[:-1] for it in _noted.get(module, ())):
        holder.settled, holder.importer = holder.digests(to_keep=True), new[-1]
    _doubt_what_follows(new)


def _doubt_what_follows(new: list[str]) -> None:
    """These modules may have made anything out of what the notebook had changed in another."""
    with suppress(AllbackError):
        used = {it.module for it in _sources.closure(new)} if _noted.keys() - new else set()
        earlier = _changes(used - {*new}, settled_by=used)
        for module in _noted.keys() & new if earlier else ():
            sources = {it.module: it.text for it in _sources.closure([module])}
            changes, text = (
                [it for it in earlier if it.place[0] in sources],
                sources.get(module, b""),
            )
            is_sure = any(it.is_the_notebooks() or str(it.name).encode() in text for it in changes)
            if is_sure or (changes and _calls_users_code(module, text)):
                for holder in _noted[module]:
                    values = _attributes(holder.it).items()
                    names = [name for name, it in values if _is_plain_data(it)]
                    holder.imported |= dict.fromkeys(names)
                    # Otherwise a job that cannot be shipped is refused just for those changes.
                    holder.doubt(names if is_sure else ())


def _calls_users_code(module: str, text: bytes) -> bool:
    """Whether its import has, for a value."""
    variables, unread = vars(sys.modules[module]), list[ast.AST]()
    with suppress(SyntaxError, ValueError, RecursionError):
        unread += ast.parse(text).body
    for node in unread:
        if isinstance(node, ast.Call):
            used = (variables.get(it.id) for it in ast.walk(node.func) if isinstance(it, ast.Name))
            if any(
                _sources.is_users(vars(it)) if type(it) is ModuleType else is_in_own_file(it)
                for it in used
            ):
                return True
        if not isinstance(node, ast.FunctionDef | ast.Lambda):
            unread += ast.iter_child_nodes(node)
    return False


def _note_early(name: str) -> None:
    """Of a module that was imported before this package. `_allback_early` may have seen how it began."""
    module, witness = sys.modules[name], sys.modules.get("_allback_early")
    began = getattr(witness, "began", {}).get(id(vars(module).get("__loader__")))
    if not witness or not began:
        return _note_by_text(name)
    now = witness.Survey(module, sys.maxsize).found

    def is_imported(place: Place, value: object) -> bool:
        key = id(_find(module, place[1:-1])), place[-1]
        if key not in now:
            return _is_code(value)
        return key in began[0] and began[0][key][0] == id(value)

    _note(name, is_imported)
    by_identity = {id(it.it): it for it in _noted[name]}
    for each in _noted[name]:
        each.importer = witness.importers.get(id(module.__loader__))
    for then, digests in zip(began, ("imported", "settled"), strict=True):
        for key in {*then, *now} if then else ():
            holder = by_identity.get(key[0])
            # A survey also has what a holder leaves out, such as a package's modules.
            counts = holder and (key[1] in holder.made or key not in now)
            if counts and _differs(then.get(key), now.get(key)):
                getattr(holder, digests)[key[1]] = None
    return None


def _differs(then: tuple[int, int] | None, now: tuple[int, int] | None) -> bool:
    """Each is an identity and a sum. A holder answers for its own attributes."""
    if not then or not now:
        return then != now
    return then[0] != now[0] if now[0] in _holders else then[1] != now[1]


def _note_by_text(name: str) -> None:
    """Otherwise only its literals say how it began."""
    tree, variables = ast.Module([], []), vars(sys.modules[name])
    with suppress(AllbackError, SyntaxError, ValueError, RecursionError):
        source = _sources.of(name)
        tree = ast.parse(source.text if source and not source.is_compiled else "")
    stored = [it.id for it in ast.walk(tree) if type(it) is ast.Name and type(it.ctx) is ast.Store]
    changed = []
    for statement in tree.body:
        match statement:
            case (
                ast.Assign(targets=[ast.Name(id=variable)], value=literal)
                | ast.AnnAssign(target=ast.Name(id=variable), value=ast.expr() as literal)
            ):
                with suppress(Exception):
                    began, value = ast.literal_eval(literal), variables[variable]
                    if type(began) is not type(value) or began != value:
                        changed.append(variable)
    # Any other object may have been made since.
    made = {(name, it) for it in stored if it not in changed}
    _note(name, lambda place, value: _is_code(value) or place in made)
    for holder in _noted[name][:1]:
        for variable in holder.imported.keys() & changed:
            holder.imported[variable] = None
            # Otherwise the module's own top may have done that.
            if stored.count(variable) == 1:
                holder.settled[variable] = None


def _changes(modules: Iterable[str], *, settled_by: set[str] | None = None) -> list[Change]:
    holders = (it for module in sorted(modules) for it in _noted.get(module, ()))
    return [
        change
        for it in holders
        for change in it.changes(it.imported if settled_by is None else it.settled_by(settled_by))
    ]


def _with_identity(values: Iterable[object]) -> dict[int, object]:
    """Those whose copies could be told from them, and that are pickled as copies."""
    found, kinds = {}, dict[int, bool]()
    for value in values:
        if (has_one := kinds.get(id(kind := type(value)))) is None:
            is_users = kind is object or kind.__module__ == "__main__" or is_in_own_file(kind)
            is_unique = is_users and (kind.__eq__ is object.__eq__ or may_intern(kind))
            has_one = kind.__hash__ is None or is_unique
            has_one = kinds[id(kind)] = has_one and not (
                _is_code(value) or issubclass(kind, enum.Enum)
            )
        if has_one and id(value) not in _holders:
            found[id(value)] = value
    return found


def _is_fixed(values: Iterable[object]) -> bool:
    """Whether they are numbers, texts or others that are known by their values, or else modules."""
    with suppress(Exception):
        hash(whole := tuple(values))
        kinds = {*map(type, whole)} - {type(None), ModuleType}
        return all(cast(object, it.__hash__) is not object.__hash__ for it in kinds)
    return False


def _is_a_packages(value: object) -> bool:
    """Whether it belongs to Python or to an installed package, of which the worker has its own."""
    if (decimal := sys.modules.get("decimal")) and value is decimal.getcontext():
        return True
    modules = (vars(it) for it in list(sys.modules.values()) if type(it) is ModuleType)
    files = (it for it in modules if it.get("__file__") or it is vars(sys))
    installed = (
        it for it in files if it.get("__name__") != "__main__" and not _sources.is_users(it)
    )
    return not _is_fixed([value]) and any(id(value) in map(id, [*it.values()]) for it in installed)


def _is_array(value: Any) -> bool:
    is_array = type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)
    return is_array and not value.dtype.hasobject


def _overwrite(module: ModuleType, names: list[object], array: Any) -> Any:
    """The worker's own array gets these numbers, since others may be views of it."""
    with suppress(KeyError, ValueError):
        own = _find(module, names)
        if _is_array(own) and (own.shape, own.dtype) == (array.shape, array.dtype):
            if own.tobytes() != array.tobytes():
                own[...] = array
            return own
    return array


def _resume(module: ModuleType, names: list[object], *how: Any) -> Any:
    own = _find(module, names)
    return _chance.resume(own, *how) if how else own


def _entries_of(cache: object) -> dict[Any, object]:
    """Only one without a limit has its results there."""
    tables = (it for it in gc.get_referents(cache) if type(it) is dict and it is not vars(cache))
    return next(tables, {})


def _results_of(value: Any) -> dict[Any, object]:
    """Of an attribute that may be such a cache."""
    # Not by `in`, which would call a metaclass's `__eq__`.
    is_wrapped = type(value) is staticmethod or type(value) is classmethod
    cache = value.__func__ if is_wrapped else value
    return _entries_of(cache) if type(cache) is CACHE else {}


def _swapped(key: Any, old: object, new: object) -> object:
    return tuple(new if it is old else it for it in key) if type(key) is tuple else key


def _mark_of_keywords() -> object:
    cache: Any = functools.cache(dict)
    cache(any=None)
    return next(iter(_entries_of(cache)), [Entry])[0]


# In a cache's key, it comes before the arguments that were given by name.
KEYWORDS = _mark_of_keywords()


def _is_holder(value: object) -> bool:
    """Whether it is a class or a function of the user's, or an object that is just its attributes."""
    kind = type(value)
    if kind is FunctionType or issubclass(kind, type):
        return is_in_own_file(value)
    bases = [it for it in kind.__mro__[:-1] if not any(it is marker for marker in MARKERS)]
    if not all(is_in_own_file(it) and not vars(it).get("__slots__") for it in bases):
        return False
    return all(getattr(kind, it, None) is getattr(object, it, None) for it in OWN_WAYS)


def _is_plain_data(value: Any, depth: int = 8) -> bool:
    if type(value) in (list, tuple, set, frozenset, dict):
        parts = value.items() if type(value) is dict else value
        return depth > 0 and all(_is_plain_data(it, depth - 1) for it in parts)
    return type(value) in SCALARS or type(value) is range or type(value).__name__ == "ndarray"


def _attributes(holder: Any) -> dict[Any, Any]:
    """Without what Python itself keeps there."""
    found: dict[Any, Any] = {}
    own = vars(holder) if type(holder).__dictoffset__ else {}
    for name, value in list(own.items()):
        is_special = (
            not isinstance(name, str) or name in PYTHONS_CACHES or name[:1] == name[-1:] == "_"
        )
        is_part = type(value) is ModuleType and value.__name__.endswith(f".{name}")
        if type(value) is FunctionType or not (is_special or is_part):
            found[name] = value
    if is_dispatcher(holder):
        found["registry"] = {**holder.registry}
    if issubclass(type(holder), ABCMeta) and "_abc_impl" in own:
        classes = (it() for it in _abc._get_dump(holder)[0])
        if registered := sorted((it for it in classes if it is not None), key=type.__repr__):
            found[REGISTERED] = tuple(registered)
    if type(holder) is FunctionType:
        found |= {name: getattr(holder, name) for name in DEFAULTS}
        cells: tuple[CellType, ...] = holder.__closure__ or ()
        for index, cell in enumerate(cells):
            with suppress(ValueError):
                found[index] = cell.cell_contents
    return found


def _find(holder: Any, names: Iterable[object]) -> Any:
    for name in names:
        holder = _attributes(holder)[name]
    return holder


def _fill(holder: object, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        object.__setattr__(holder, name, value)


def _digest(
    value: object, identity: Callable[[object, bool], int | None]
) -> tuple[bytes, Iterable[object]]:
    """With all that it has met."""
    if not _is_code(value):
        with suppress(Exception):
            digester = _Digester(file := _Hash(), PROTOCOL)
            digester.identity = identity
            digester.dump(value)
            return file.hash.digest(), pickled_by(digester)
    return b"%a" % identity(value, True), ()


def pickled_by(pickler: Any) -> Iterator[object]:
    for _, value in pickler.memo.copy().values():
        yield value


def _is_code(value: object) -> bool:
    return issubclass(type(value), type | FunctionType | ModuleType)


class _Hash:
    def __init__(self) -> None:
        self.hash = hashlib.sha256()

    def write(self, data: Any) -> None:
        self.hash.update(data.raw() if type(data) is pickle.PickleBuffer else data)


class _Digester(pickle.Pickler):
    # Gives a value's identity if that stands for it, which it must if the flag is set.
    identity: Callable[[object, bool], int | None]

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if value is int:
            return NotImplemented
        if _chance.is_generator(value):
            mark, state = _chance.seeding_of(value)
            # Only in its place can a worker tell whether draws from such a one count.
            counts = mark != _chance.UNSEEN or id(value) in _generators
            return int, (self.identity(value, True), repr(mark), state if counts else None)
        # The worker's logging and threads are its own.
        is_own = (
            kind.__name__ == "memmap" or issubclass(kind, Handler) or kind is ThreadPoolExecutor
        )
        if not self.identity(value, is_own or _is_code(value) or bool(_reader_of(kind))):
            with suppress(Exception):
                own = reduce_weak_table if kind in WEAK_TABLES else copyreg.dispatch_table.get(kind)
                reduced = own(value) if own else value.__reduce_ex__(PROTOCOL)
                if not isinstance(reduced, str):
                    return reduced
        return int, (self.identity(value, True), _inner_state(value))


def _inner_state(value: Any) -> object:
    """What can be read of an object that cannot be pickled. If that fails, as on another thread, it is as it was."""
    with suppress(Exception):
        if type(value) is getattr(sys.modules.get("sqlite3"), "Connection", None):
            cursor = value.cursor()
            cursor.row_factory = None
            # A worker reads a file for itself.
            has_file = any([it[2] for it in cursor.execute("pragma database_list")])  # noqa: C419
            _last_read[id(value)] = 0 if has_file else value.total_changes
        elif (
            type(value) is threading.local and threading.current_thread() is threading.main_thread()
        ):
            # What functions assign there is more likely a connection or a counter than a setting.
            sources = filter(None, map(_sources.of, list(_noted)))
            written = {name for it in sources for name in _assigned_in_functions(it.text)}
            last = _last_read.get(id(value))
            names = last if type(last) is dict else sorted(vars(value).keys() - written)
            now = {it: vars(value).get(it) for it in names if it not in written}
            plain = {name: _shown(it) for name, it in now.items()}
            _last_read[id(value)] = (last if type(last) is dict else {}) | plain
        elif type(value) is threading.local:
            _last_read.setdefault(id(value), {})
        elif reader := _reader_of(type(value)):
            if threading.current_thread() is threading.main_thread() or id(value) not in _last_read:
                _last_read[id(value)] = reader(value)
        else:
            return None
    return repr(_last_read.get(id(value)))


def _reader_of(kind: type) -> Callable[[Any], object] | None:
    """How to tell that an object of this class has changed, if that is known."""
    if kind is ContextVar:
        return _setting_of
    if kind is GeneratorType:
        return _progress_of
    if kind.__name__ in ("Solver", "Optimize") and kind.__module__ == "z3.z3":
        return lambda solver: [it.hash() for it in solver.assertions()]
    return None


def _shown(value: object) -> str:
    return repr(value) if type(value) in SCALARS else ""


def _setting_of(variable: ContextVar[object]) -> str:
    with suppress(LookupError):
        return _shown(variable.get())
    return ""


def _progress_of(generator: Any) -> object:
    frame = generator.gi_frame
    return frame and (frame.f_lasti, [*map(_shown, frame.f_locals.values())])


@functools.lru_cache(1024)
def _assigned_in_functions(text: bytes) -> set[str]:
    functions = (it for it in ast.walk(ast.parse(text)) if isinstance(it, ast.FunctionDef))
    nodes = (it for function in functions for it in ast.walk(function))
    return {it.attr for it in nodes if type(it) is ast.Attribute and type(it.ctx) is ast.Store}


class _Copy:
    """Stands for an object that is copied without running its class's code."""


def _try_unpickling(change: Change) -> None:
    """Much that can be pickled cannot be made again, such as an error whose `__init__` has other parameters."""
    kept: list[object] = []
    is_copied: Callable[[type], bool] = functools.cache(may_intern)

    class Pickler(pickle.Pickler):
        def reducer_override(self, value: Any) -> Any:
            if value is id:
                return NotImplemented
            is_there = _is_code(value) or type(value) in METHODS or id(value) in _holders
            if is_there or id(value) in _generators or type(value).__module__ == "__main__":
                kept.append(value)
                return id, (len(kept) - 1,)
            if hasattr(type(value), "__del__"):
                raise TypeError("a copy's `__del__` would give up what the original has")
            if is_copied(type(value)):
                return _Copy, (), {"state": object.__getstate__(value)}
            return reduce_weak_table(value) if type(value) in WEAK_TABLES else NotImplemented

    class Unpickler(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            found = super().find_class(module, name)
            return kept.__getitem__ if found is id else found

    Pickler(file := io.BytesIO(), PROTOCOL).dump(change.values)
    file.seek(0)
    Unpickler(file).load()


@functools.lru_cache(1024)
def _written_by(text: bytes) -> set[str]:
    """The names of the variables and attributes that this code may change, once they are defined."""
    names: set[str] = set()
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(text)):
            match node:
                case ast.Global(names=variables):
                    names.update(variables)
                case ast.Attribute(attr=name, ctx=ast.Store() | ast.Del(), value=changed):
                    names.update([name, _name_of(changed)])
                case ast.Subscript(ctx=ast.Store() | ast.Del(), value=changed):
                    names.add(_name_of(changed))
                case ast.Call(func=ast.Attribute(attr=name, value=changed)):
                    names.add("" if name in READING_METHODS else _name_of(changed))
                case ast.Call(func=ast.Name(id="next"), args=[changed, *_]):
                    names.add(_name_of(changed))
                case ast.FunctionDef(name=name, decorator_list=[_, *_]):
                    # It may be a `cached_property`.
                    names.add(name)
    return names


def _name_of(node: ast.expr) -> str:
    while isinstance(node, ast.Subscript):
        node = node.value
    return getattr(node, "attr", None) or getattr(node, "id", "")
