"""Hashes that differ between processes: those of texts, and those that are made of addresses."""

from __future__ import annotations

import copy
import copyreg
import ctypes
import dataclasses
import dis
import enum
import functools
import inspect
import os
import sys
import weakref
from contextlib import suppress
from itertools import chain, permutations
from numbers import Number
from pathlib import Path, PurePath
from types import FunctionType
from typing import Any, ClassVar

from . import _code, _sympy
from ._parts import attributes_of
from .errors import AllbackError

LIBRARY = Path(__file__).parent / "bin" / "libhashes.so"
VARIABLE = "ALLBACK_HASH_SECRET"
STORES = frozenset(["__setattr__", "setattr", "__dict__"])
# The attribute in which each has its function.
WRAPPERS = (
    (functools.cached_property, "func"),
    (property, "fget"),
    (staticmethod, "__func__"),
    (classmethod, "__func__"),
)


def secret() -> bytes:
    """What this process's hashes of texts and bytes depend on."""
    return bytes((ctypes.c_char * 24).in_dll(ctypes.pythonapi, "_Py_HashSecret"))


def environment(secret: bytes, library: int) -> dict[str, str]:
    """That for a Python which is to have this secret, and inherits `LIBRARY` as this descriptor.

    The linker would take a space in the library's own path for its end.
    """
    preload = f"/proc/self/fd/{library} {os.environ.get('LD_PRELOAD', '')}"
    return {**os.environ, VARIABLE: secret.hex(), "LD_PRELOAD": preload, "PYTHONHASHSEED": "random"}


def tidy_environment(seed: str | None) -> None:
    """In that Python, so that its children start as usual. `seed` is the client's PYTHONHASHSEED."""
    library, _, others = os.environ.pop("LD_PRELOAD").partition(" ")
    os.close(int(os.path.basename(library)))
    del os.environ[VARIABLE], os.environ["PYTHONHASHSEED"]
    os.environ.update({k: v for k, v in [("LD_PRELOAD", others), ("PYTHONHASHSEED", seed)] if v})


class Habits:
    """What is known of how one class hashes its instances."""

    _all: ClassVar[dict[int, Habits]] = {}

    def __init__(self, cls: Any) -> None:
        code = getattr(cls.__hash__, "__code__", None)
        # That which `dataclass` writes hashes a tuple of the fields each time.
        is_written = code and code.co_filename == "<string>" and dataclasses.is_dataclass(cls)
        is_known = any(
            it is enum.Enum or it is PurePath or _sympy.is_sympys(it) for it in cls.__mro__
        )
        self.may_keep = bool(code) and not (is_written or is_known or issubclass(cls, type))
        asks_new = hasattr(cls, "__getnewargs__") or hasattr(cls, "__getnewargs_ex__")
        self.may_intern = (
            asks_new and type(cls.__new__) is FunctionType and cls.__reduce__ is object.__reduce__
        )
        # All that those of its methods name which set an attribute, and lead to a call of `hash`.
        self.names = _names_beside_hash(cls) if self.may_keep else set()
        self._copies_keep: bool | None = None

    @staticmethod
    def of(kind: type) -> Habits:
        if id(kind) not in Habits._all:
            Habits._all[id(kind)] = Habits(kind)
            weakref.finalize(kind, Habits._all.pop, id(kind), None)
        return Habits._all[id(kind)]

    def copies_keep(self, it: Any, name: str) -> bool:
        """Whether a copy by its pickle's parts has the very same number, and not one that is made anew."""
        if self._copies_keep is None:
            self._copies_keep = True
            with suppress(Exception):
                parts = copyreg.dispatch_table.get(type(it), lambda it: it.__reduce_ex__(5))(it)
                other = it if type(parts) is str else copy._reconstruct(it, None, *parts)  # type: ignore[attr-defined]
                is_looked_up = other is it and (type(parts) is str or not any(parts[2:3]))
                is_same = attributes_of(other).get(name) is attributes_of(it)[name]
                self.may_keep = self._copies_keep = is_same and not is_looked_up
        return self._copies_keep


def _names_beside_hash(cls: type) -> set[str]:
    methods: list[tuple[str, Any]] = []
    for name, it in (entry for base in cls.__mro__ for entry in vars(base).items()):
        inner = (getattr(it, part) for kind, part in WRAPPERS if type(it) is kind)
        if type(it := next(inner, it)) is FunctionType:
            methods.append((name, it))
    found: set[str] = set()
    for name, method in methods:
        code = method.__code__
        is_cached = type(inspect.getattr_static(cls, name)) is functools.cached_property
        stores = dis.opmap["STORE_ATTR"] in code.co_code[::2] or STORES.intersection(code.co_names)
        names, called = set[str](), [method] if stores or is_cached else []
        for function in called:
            codes = [*_code.codes(function.__code__)]
            used = {name for it in codes for name in it.co_names}
            names.update(used, *(it.co_varnames for it in codes))
            space = function.__globals__
            for it in *(it for name, it in methods if name in used), *map(space.get, used):
                if type(it) is FunctionType and it not in called and len(called) < 20:
                    called.append(it)
        if "hash" in names:
            found |= names
    return found


class KeptHashes:
    """Finds the objects that keep a hash which their copies should not have. No set would find those copies."""

    def __init__(self, *, texts_hash_alike: bool = True) -> None:
        self._alike = (Number, str, bytes, enum.Enum) if texts_hash_alike else (Number,)
        self._known: dict[int, tuple[object, bool]] = {}

    def check(self, it: Any) -> None:
        """Refuses one whose class calls `hash` for it. Another's number may be a mask or a key."""
        for name in self.unfit(it) if Habits.of(type(it)).names else ():
            cure = "" if str in self._alike else ", or start Python with PYTHONHASHSEED=0"
            raise AllbackError(
                f"`{type(it).__qualname__}.{name}` keeps a hash that is another in each "
                f"process. Give the class a `__reduce__` that makes it anew{cure}"
            )

    def unfit(self, it: Any) -> list[str]:
        """The attributes in which it may keep such a hash."""
        habits = Habits.of(type(it))
        names = self.names_of(it) if habits.may_keep else []
        is_fit = not names or self._hashes_alike(it) or not habits.copies_keep(it, names[0])
        return [] if is_fit else names

    @staticmethod
    def names_of(it: object) -> list[str]:
        """The attributes in which it keeps its hash. Python folds one that is too large."""
        least = 0 if Habits.of(type(it)).names else 1 << 32
        numbers = (
            (k, v) for k, v in attributes_of(it).items() if type(v) is int and abs(v) >= least
        )
        with suppress(TypeError, AttributeError):
            return [name for name, value in numbers if hash(it) in (value, hash(value))]
        return []

    def _hashes_alike(self, it: Any) -> bool:
        cls = type(it)
        if cls is int or cls is str:
            return cls is int or str in self._alike
        if it is None or cls.__module__ == "numpy":
            return it is not None or sys.version_info >= (3, 12)
        if issubclass(cls, self._alike):
            return True
        if id(it) not in self._known:
            self._known[id(it)] = it, True
            self._known[id(it)] = it, self._parts_hash_alike(it)
        return self._known[id(it)][1]

    def _parts_hash_alike(self, it: Any) -> bool:
        cls: Any = type(it)
        if issubclass(cls, tuple | list | set | frozenset | dict):
            return all(map(self._hashes_alike, it.items() if issubclass(cls, dict) else it))
        if cls.__hash__ is object.__hash__ or issubclass(cls, str | bytes):
            return False
        values = [*attributes_of(it).values()]
        alike = [*filter(self._hashes_alike, values)]
        of_addresses = {
            "type",
            "__class__",
            "cls",
            "id",
            *(base.__name__ for base in cls.__mro__[:-1]),
        }
        if len(alike) == len(values) and of_addresses.isdisjoint(Habits.of(cls).names):
            return True
        # It is in doubt, unless its hash can be made of its sound parts in one of the usual ways.
        own = hash(it) if cls.__hash__ is not None else None
        parts = [
            tuple(v) if type(v) is list else v
            for v in alike
            if type(v) is not int or own not in (v, hash(v))
        ]
        few = [*parts[:4], *filter(self._hashes_alike, [cls.__name__])]
        for hashed in chain(parts, [tuple(parts)], *(permutations(few, n) for n in (1, 2, 3))):
            with suppress(TypeError):
                if hash(hashed) == own:
                    return True
        return False
