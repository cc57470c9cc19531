"""Reads a pickle from a process that hashed texts in another way.

An object that keeps its hash would be found in no set here. So an equal one is made of its attributes, and it gets
the hash of that. If none can be made, its hash is poison, and the rest of it can still be read.
"""

import inspect
import io
import pickle
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, ClassVar

from . import _pickling
from ._hashes import KeptHashes
from ._native import TableRef
from ._parts import assign, attributes_of
from ._poison import poison


def loads(data: bytes, tables: Sequence[TableRef]) -> Any:
    hashes = KeptHashes(texts_hash_alike=False)
    fast = _UntilAKeptHash(io.BytesIO(data))
    fast.tables, fast.main, fast.hashes = tables, None, hashes
    with suppress(_MayKeepAHash):
        return fast.load()
    slow = _Mender(io.BytesIO(data))
    slow.hashes, slow.find_class = hashes, super(_UntilAKeptHash, fast).find_class
    return slow.load()


class _MayKeepAHash(Exception):
    pass


class _UntilAKeptHash(_pickling.Unpickler):
    hashes: KeptHashes

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if issubclass(type(found), type) and self.hashes.names_beside_hash(found):
            raise _MayKeepAHash
        return found


# Only Python's slow unpickler shows each object before that goes into a set or into another's hash.
_Slow: Any = pickle._Unpickler


class _Mender(_Slow):  # type: ignore[misc]
    def load_build(self) -> None:
        super().load_build()
        if names := self.hashes.unfit(it := self.stack[-1]):
            fresh = _attributes_anew(it)
            assign(it, {name: fresh[name] if name in fresh else _lost(it, name) for name in names})

    dispatch: ClassVar = {**_Slow.dispatch, pickle.BUILD[0]: load_build}


def _attributes_anew(it: object) -> dict[str, Any]:
    """Those of an equal object, if its class makes one of the attributes that are named like its parameters."""
    values = {name.lstrip("_"): value for name, value in attributes_of(it).items()}
    args, kwargs = list[object](), dict[str, object]()
    with suppress(Exception):
        for name, parameter in inspect.signature(type(it)).parameters.items():
            if parameter.kind is parameter.VAR_POSITIONAL:
                args += values.get(name, ())
            elif parameter.kind is parameter.KEYWORD_ONLY:
                kwargs[name] = values.get(name, parameter.default)
            elif parameter.kind is not parameter.VAR_KEYWORD:
                args.append(values.get(name, parameter.default))
        given = [*args, *kwargs.values()]
        # A class that is handed its hash would only give the old one back.
        is_handed_it = any(type(value) is int and hash(value) == hash(hash(it)) for value in given)
        if not is_handed_it and all(value is not inspect.Parameter.empty for value in given):
            fresh = type(it)(*args, **kwargs)
            hash(fresh)
            anew = attributes_of(fresh)
            # Its `__eq__` may compare the hashes first.
            kept = KeptHashes.names_of(it)
            assign(fresh, {name: attributes_of(it)[name] for name in kept})
            is_equal = fresh == it
            assign(fresh, {name: anew[name] for name in kept})
            if is_equal and fresh is not it:
                return anew
    return {}


def _lost(it: object, name: str) -> object:
    return poison(
        f"`{type(it).__qualname__}.{name}` keeps a hash from a process that hashed texts in another "
        "way. Give the class a `__setstate__` that makes it anew"
    )
