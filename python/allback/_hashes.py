"""Hashes that differ between processes: those of texts, and those that are made of addresses."""

import ctypes
import dis
import enum
import functools
import os
import sys
from contextlib import suppress
from itertools import chain, permutations
from numbers import Number
from pathlib import Path
from types import FunctionType
from typing import Any

from ._parts import attributes_of
from .errors import AllbackError

LIBRARY = Path(__file__).parent / "bin" / "libhashes.so"
VARIABLE = "ALLBACK_HASH_SECRET"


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


class KeptHashes:
    """Refuses an object that keeps a hash which its copy would not have. No set would find that copy."""

    def __init__(self, *, texts_hash_alike: bool = True) -> None:
        self._alike = (Number, str, bytes, enum.Enum) if texts_hash_alike else (Number,)
        self._names: dict[int, set[str]] = {}
        self._known: dict[int, tuple[object, bool]] = {}

    def check(self, it: Any) -> None:
        for name in self.unfit(it):
            cure = "" if str in self._alike else ", or start Python with PYTHONHASHSEED=0"
            raise AllbackError(
                f"`{type(it).__qualname__}.{name}` keeps a hash that is another in each "
                f"process. Give the class a `__reduce__` that makes it anew{cure}"
            )

    def unfit(self, it: Any) -> list[str]:
        """The attributes in which it keeps such a hash."""
        if not self.names_beside_hash(type(it)) or self._hashes_alike(it):
            return []
        return self.names_of(it)

    @staticmethod
    def names_of(it: object) -> list[str]:
        """The attributes in which it keeps its hash."""
        with suppress(TypeError, AttributeError):
            return [k for k, v in attributes_of(it).items() if type(v) is int and v == hash(it)]
        return []

    def names_beside_hash(self, cls: Any) -> set[str]:
        """All that those of its methods name which both call `hash` and set an attribute."""
        if id(cls) not in self._names:
            names = self._names[id(cls)] = set()
            has_own_way = cls.__reduce__ is not object.__reduce__ or any(
                hasattr(cls, it) for it in ("__setstate__", "__getnewargs__")
            )
            methods = (it for base in cls.__mro__ if not has_own_way for it in vars(base).values())
            for method in methods:
                is_cached = type(method) is functools.cached_property
                function = method.func if is_cached else method
                if (
                    type(function := function.fget if type(function) is property else function)
                    is not FunctionType
                ):
                    continue
                code = function.__code__
                stores = (
                    "__setattr__" in code.co_names or dis.opmap["STORE_ATTR"] in code.co_code[::2]
                )
                if (stores or is_cached) and "hash" in code.co_names:
                    names.update(code.co_names, code.co_varnames)
        return self._names[id(cls)]

    def _hashes_alike(self, it: Any) -> bool:
        cls = type(it)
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
        if len(alike) == len(values) and of_addresses.isdisjoint(self.names_beside_hash(cls)):
            return True
        # It is in doubt, unless its hash can be made of its sound parts in one of the usual ways.
        own = hash(it) if cls.__hash__ is not None else None
        parts = [
            tuple(v) if type(v) is list else v for v in alike if type(v) is not int or v != own
        ]
        few = [*parts[:4], *filter(self._hashes_alike, [cls.__name__])]
        for hashed in chain(parts, [tuple(parts)], *(permutations(few, n) for n in (1, 2, 3))):
            with suppress(TypeError):
                if hash(hashed) == own:
                    return True
        return False
