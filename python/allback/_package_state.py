"""What a known package holds, as a digest of each variable. See journal/known-packages.md.

A client compares its own with those of a clean import, so it does not matter which code has made a change.
"""

from __future__ import annotations

import abc
import contextvars
import functools
import gc
import hashlib
import importlib
import re
import sys
import threading
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodDescriptorType,
    ModuleType,
    WrapperDescriptorType,
)
from typing import Any

from . import _known, _modules
from ._packages import is_installed
from ._parts import ATOMS, CACHE

# By package, and then by the name of a variable or of a class's attribute.
Digests = dict[str, dict[str, str]]
# It is equal to any digest.
ANY = "*"
# So many steps are followed from a variable.
DEPTH = 9
# Among the flags of a class whose attributes cannot be assigned.
IMMUTABLE = 1 << 8

_surveys: dict[str, Survey] = {}
# By the address of a module or a class: what it had before this package has wrapped its functions.
_originals: dict[int, dict[str, Any]] = {}


def modules() -> dict[str, dict[str, ModuleType]]:
    """Those that have been imported of each package that is compared."""
    found: dict[str, dict[str, ModuleType]] = {}
    for name, it in _modules.loaded().items():
        spec: Any = _modules.variables(it).get("__spec__")
        is_whole = spec and not getattr(spec, "_initializing", False)
        if (package := _known.package(name)) in _known.COMPARED and is_whole and spec.name == name:
            found.setdefault(package, {})[name] = it
    return found


def note_originals() -> None:
    for module in (it for package in modules().values() for it in package.values()):
        classes = (it for it in vars(module).values() if type(it) is type)
        _originals.update({id(it): {**vars(it)} for it in [module, *classes]})


def after_importing(names: Iterable[str], used: Iterable[str]) -> Digests:
    """For a clean import, which is given the `names` of its client's `modules`."""
    for name in names:
        with suppress(Exception):
            importlib.import_module(name)
    return here(used, (), ())


def here(used: Iterable[str], own: Collection[str], sent: Collection[int]) -> Digests:
    """Those of these packages and of all that they hold a part of. The objects at the `sent` addresses travel."""
    loaded, found = modules(), Digests()
    for package in (unread := [*used]):
        if package in loaded and package not in found and package not in own:
            survey = _surveys.get(package)
            if not (survey and survey.holds_for(loaded[package], sent)):
                survey = _surveys[package] = Survey(package, loaded[package], sent)
            found[package] = survey.digests
            unread += survey.needs
    return found


def differences(clients: Digests, clean: Digests) -> set[str]:
    found = set[str]()
    for package, ours in clients.items():
        if ours != (theirs := clean.get(package, {})):
            # A clean import may have more modules.
            keys = (key for key, _ in ours.items() ^ theirs.items() if key.split(":")[0] in ours)
            found.update(it for it in keys if ANY not in (ours.get(it), theirs.get(it)))
    return {it.replace(":", ".") for it in found}


class Survey:
    """The digests of one package. It runs none of the code of the objects that it meets."""

    def __init__(self, package: str, modules: dict[str, ModuleType], sent: Collection[int]) -> None:
        self._modules, self._sent = modules, sent
        self._package = package
        self.digests = dict.fromkeys(modules, "")
        # The modules whose code it holds.
        self._homes: set[str] = set()
        self._memo: dict[tuple[int, int], str] = {}
        # Each object that has been met stays, so that no other gets its address.
        self._met: dict[int, Any] = {}
        self._dictionaries: list[Any] = []
        # How to ask for what the collector does not see.
        self._probes: list[Callable[[], object]] = [abc.get_cache_token]
        for name, get in _known.GETTERS.items():
            if asked := modules.get(name.partition(":")[0]):
                self._probes.append(ask := functools.partial(_answer, get, asked))
                self.digests[f"{name}()"] = ask()
        holders: list[tuple[str, str, Any]] = [(name, "", it) for name, it in modules.items()]
        for module, path, holder in holders:
            for name, it in self._entries(holder):
                if _is_submodule(it, module, name):
                    continue
                if is_any := _is_of_a_tool(it):
                    it = _originals.get(id(holder), {}).get(name, it)
                is_any = id(it) in sent or (is_any and _is_of_a_tool(it))
                self.digests[f"{module}:{path}{name}"] = ANY if is_any else self._text(it, DEPTH)
                if issubclass(type(it), type) and not it.__flags__ & IMMUTABLE:
                    is_ours = _known.package(str(it.__module__)) == package
                    if is_ours and (id(it), -1) not in self._memo and _is_at_home(it, holder, name):
                        self._memo[id(it), -1] = ""
                        holders.append((module, f"{path}{name}.", it))
        self.needs = {*map(_known.package, self._homes)}
        self._holders = [it for it in self._met.values() if id(type(it)) not in ATOMS]
        self._memo.clear()
        self._addresses = self._look()

    def holds_for(self, modules: dict[str, ModuleType], sent: Collection[int]) -> bool:
        """Whether each object still refers to the same ones. That is far quicker than a new survey."""
        return (modules, sent) == (self._modules, self._sent) and self._look() == self._addresses

    def _look(self) -> list[object]:
        parts = chain(gc.get_referents(*self._holders), *self._dictionaries)
        return [hash(tuple(map(id, parts))), *(it() for it in self._probes)]

    def _entries(self, holder: Any) -> Iterator[tuple[str, Any]]:
        if issubclass(type(holder), type):
            space = gc.get_referents(type.__dict__["__dict__"].__get__(holder))[0]
            yield "__bases__", holder.__bases__
            if "_abc_impl" in space:
                members = (it() for it in abc._get_dump(holder)[0])  # type: ignore[attr-defined]
                yield "register", {it for it in members if it and not _is_foreign(it)}
        else:
            space = _modules.variables(holder)
        yield "__class__", type(holder)
        yield from self._named(space, holder)

    def _named(self, space: dict[Any, Any], of: Any) -> list[tuple[Any, Any]]:
        self._met[id(space)] = space
        self._dictionaries.append(dict.keys(space))
        pairs = [*dict.items(space)]
        return [it for it in pairs if not (type(it[0]) is str and self._is_harmless(it[0], of))]

    def _is_harmless(self, name: str, of: Any) -> bool:
        maker = (of if type(of) is FunctionType else type(of)).__module__
        return _known.is_harmless(self._package, str(maker), name)

    def _text(self, it: Any, depth: int) -> str:
        self._met[id(it)] = it
        if id(cls := type(it)) in ATOMS:
            return hex(it) if cls is int else _short(ascii(it))
        if (text := self._memo.get((id(it), depth))) is None:
            parts = self._parts(it, depth - 1) if depth else ()
            text = self._memo[id(it), depth] = _short(f"{cls.__name__}({' '.join(parts)})")
        return text

    def _parts(self, it: Any, depth: int) -> Iterator[str]:
        cls, text = type(it), self._text
        if cls is CACHE or (cls is FunctionType and "__argmap__" in it.__dict__):
            # networkx compiles such a wrapper at its first call.
            yield text(it.__dict__.get("__wrapped__"), depth)
        elif cls is FunctionType:
            self._homes.add(str(it.__module__))
            code = it.__code__
            yield f"{code.co_qualname} {code.co_firstlineno} {it.__globals__.get('__name__')}"
            cells = zip(code.co_freevars, it.__closure__ or (), strict=True)
            yield from (text(v, depth) for k, v in cells if not self._is_harmless(k, it))
            names = reversed(code.co_varnames[: code.co_argcount])
            defaults = it.__defaults__ or ()
            self._met[id(defaults)] = defaults
            pairs = [*zip(names, reversed(defaults), strict=False)]
            pairs = [pair for pair in pairs if not self._is_harmless(pair[0], it)]
            for space in it.__kwdefaults__, it.__dict__:
                pairs += self._named(space, it) if space is not None else ()
            yield from (f"{k}={text(v, depth)}" for k, v in pairs)
        elif issubclass(cls, ModuleType):
            self._homes.add(name := str(_modules.variables(it).get("__name__")))
            yield name
        elif cls is BuiltinFunctionType or issubclass(cls, type) or "cython_func" in cls.__name__:
            self._homes.add(str(it.__module__))
            yield f"{it.__module__} {it.__qualname__}"
        elif cls in (CodeType, MemberDescriptorType, MethodDescriptorType, WrapperDescriptorType):
            yield it.co_qualname if cls is CodeType else it.__qualname__
        elif cls is contextvars.ContextVar:
            self._probes.append(lambda: id(it.get(None)))
            yield text(it.get(None), depth)
        elif cls is weakref.ref:
            yield ""
        elif not (_is_of_the_process(cls) or self._is_harmless(f"<{cls.__name__}>", it)):
            yield from self._contents(it, depth)

    def _contents(self, it: Any, depth: int) -> Iterator[str]:
        cls, text = type(it), self._text
        space, slots = _attributes(it)
        if issubclass(cls, threading.local):
            self._probes.append(lambda: id(_attributes(it)[0]))
        pairs = self._named(space, it) if space is not None else []
        pairs += (pair for pair in slots if not self._is_harmless(pair[0], it))
        if issubclass(cls, dict):
            is_space = type(dict.get(it, "__spec__")).__name__ == "ModuleSpec"
            pairs += (
                []
                if is_space
                else (
                    pair
                    for pair in self._named(it, it)
                    if not _is_foreign(pair[0]) or _is_users(pair[0])
                )
            )
        elif issubclass(cls, set | frozenset):
            members = [*(set if issubclass(cls, set) else frozenset).__iter__(it)]
            yield from sorted(text(member, depth) for member in members if not _is_foreign(member))
        elif issubclass(cls, list | tuple):
            yield from (
                text(v, depth) for v in (list if issubclass(cls, list) else tuple).__iter__(it)
            )
        elif issubclass(cls, int | float | str | bytes):
            base: Any = next(base for base in cls.__mro__ if id(base) in ATOMS)
            yield base.__repr__(it)
        elif (data := _bytes_of(it)) is not None:
            self._probes.append(lambda: _bytes_of(it))
            yield data
        elif not (slots or issubclass(cls, threading.local)):
            # Such as a method, a property, a `partial` or a `deque`.
            parts = (part for part in gc.get_referents(it) if part is not space and part is not cls)
            yield from (text(part, depth) for part in parts)
        yield from sorted(f"{text(k, depth)}={text(v, depth)}" for k, v in pairs)


def _answer(get: Callable[[Any], object], module: ModuleType) -> str:
    try:
        return re.sub(" at 0x[0-9a-f]+", "", repr(get(module)))
    except Exception as error:  # noqa: BLE001
        return type(error).__name__


def _short(text: str) -> str:
    return (
        text if len(text) < 64 else hashlib.blake2s(text.encode(errors="replace")).hexdigest()[:24]
    )


def _attributes(it: Any) -> tuple[dict[str, Any] | None, list[tuple[str, Any]]]:
    """Its dictionary and its slots."""
    space, slots = None, []
    with suppress(AttributeError, TypeError):
        of = threading.local if issubclass(type(it), threading.local) else object
        space = of.__getattribute__(it, "__dict__")
    for name, slot in _slots_of(type(it)):
        try:
            slots.append((name, slot.__get__(it)))
        except AttributeError:
            slots.append((name, None))
    return space if type(space) is dict else None, slots


def _slots_of(cls: type) -> list[tuple[str, Any]]:
    spaces: Iterable[Mapping[str, Any]] = (
        vars(it) for it in cls.__mro__ if "__slots__" in vars(it)
    )
    return [(k, v) for it in spaces for k, v in it.items() if type(v) is MemberDescriptorType]


def _bytes_of(it: Any) -> str | None:
    with suppress(TypeError, ValueError, BufferError), memoryview(it) as view:
        return None if "O" in view.format else hashlib.sha1(view.tobytes()).hexdigest()
    return None


def _is_submodule(it: Any, module: str, name: str) -> bool:
    return issubclass(type(it), ModuleType) and sys.modules.get(f"{module}.{name}") is it


def _is_at_home(cls: type, holder: Any, name: str) -> bool:
    """A class has its attributes listed where it was defined, and not where it was imported."""
    home = sys.modules.get(cls.__module__)
    is_there = home is not None and _modules.variables(home).get(cls.__qualname__) is cls
    return (holder is home and name == cls.__qualname__) or not is_there


def _is_foreign(it: Any) -> bool:
    """A class of the user's or of an unknown package. An import or a variable brings what is registered for it."""
    return (
        issubclass(type(it), type) and _known.package(str(it.__module__)) not in _known.WITH_CLASSES
    )


def _is_users(cls: type) -> bool:
    """No import repeats what a cell or a main block has registered for it."""
    file = getattr(sys.modules.get(cls.__module__), "__file__", None)
    return cls.__module__ == "__main__" or (type(file) is str and not is_installed(file))


def _is_of_the_process(cls: type) -> bool:
    return _known.package(str(cls.__module__)) in _known.OF_THE_PROCESS - {"builtins"}


def _is_of_a_tool(it: Any) -> bool:
    if type(it) is dict:
        # IPython replaces one of the converters of `sqlite3`.
        return any(type(part) is FunctionType and _is_of_a_tool(part) for part in [*it.values()])
    it = it.func if type(it) is functools.partial else it
    it = it.__func__ if type(it).__name__ in ("method", "classmethod", "staticmethod") else it
    module = it.__globals__.get("__name__") if type(it) is FunctionType else type(it).__module__
    return _known.package(str(module)) in _known.TOOLS
