"""Reads a pickle from a process that hashed texts, or spelt paths, in another way.

An object that keeps its hash would be found in no set here. So an equal one is made of its attributes, and it gets
the hash of that. If none can be made, its hash is poison, and the rest of it can still be read.
"""

import inspect
import io
import pickle
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import PosixPath, PurePosixPath
from typing import Any, ClassVar

from . import _pickling
from ._hashes import KeptHashes
from ._native import TableRef
from ._parts import assign, attributes_of
from ._poison import poison
from .errors import AllbackError


def loads(
    data: bytes,
    tables: Sequence[TableRef],
    respell: Callable[[str], str] = str,
    *,
    mend: bool = True,
) -> Any:
    hashes = KeptHashes(texts_hash_alike=False)
    fast = _UntilAKeptHash(io.BytesIO(data))
    fast.tables, fast.main, fast.hashes = tables, None, hashes
    with suppress(_MayKeepAHash):
        if respell is str:
            return fast.load()
    slow = _Mender(io.BytesIO(data))
    slow.respell, slow.mend = respell, mend
    slow.hashes, slow.find_class = hashes, super(_UntilAKeptHash, fast).find_class
    try:
        return slow.load()
    except TypeError as error:
        # A set has asked for a hash that is poison.
        if slow.why_lost:
            raise AllbackError(slow.why_lost) from error
        raise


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
    why_lost = ""

    def load_build(self) -> None:
        super().load_build()
        if self.mend and (names := self.hashes.unfit(it := self.stack[-1])):
            fresh = _attributes_anew(it)
            for name in names:
                if name not in fresh:
                    self.why_lost = _why_lost(it, name)
                assign(it, {name: fresh[name] if name in fresh else poison(self.why_lost)})

    def load_memoize(self) -> None:
        """This follows each text and each `Path`."""
        it = self.stack[-1]
        is_path = any(type(it) is cls for cls in (str, PosixPath, PurePosixPath))
        if is_path and (text := self.respell(str(it))) != str(it):
            self.stack[-1] = type(it)(text)
        super().load_memoize()

    dispatch: ClassVar = {
        **_Slow.dispatch,
        pickle.BUILD[0]: load_build,
        pickle.MEMOIZE[0]: load_memoize,
    }


def _attributes_anew(it: object) -> dict[str, Any]:
    """Those of an equal object, if its class makes one of its attributes."""
    kept, old = KeptHashes.names_of(it), attributes_of(it)
    for is_guess in False, True:
        with suppress(Exception):
            fresh = _remake(it, kept, is_guess)
            hash(fresh)
            anew = dict(attributes_of(fresh))
            if fresh is it:
                break
            if not is_guess and fresh == it:
                return anew
            if len(kept) > 1:
                # One may be a serial number, which is its own hash.
                break
            # Its `__eq__` may compare the hashes in place of some attributes, so each of those must agree.
            assign(fresh, {name: old[name] for name in kept})
            try:
                if fresh == it and all(old[k] == v for k, v in anew.items() if k not in kept):
                    return anew
            finally:
                assign(fresh, {name: anew[name] for name in kept})
    return {}


def _remake(it: object, kept: list[str], is_guess: bool) -> object:
    """Each parameter gets the attribute of its name. Another gets its default, or as a guess the next one left."""
    parameters = inspect.signature(type(it)).parameters
    values = {name.lstrip("_"): value for name, value in attributes_of(it).items()}
    if is_guess:
        taken = {*parameters, *(name.lstrip("_") for name in kept)}
        left = [value for name, value in values.items() if name not in taken]
        values |= zip([name for name in parameters if name not in values], left, strict=False)
    args, kwargs = list[object](), dict[str, object]()
    for name, parameter in parameters.items():
        if parameter.kind is parameter.VAR_POSITIONAL:
            args += values.get(name, ())
        elif parameter.kind is parameter.KEYWORD_ONLY:
            kwargs[name] = values.get(name, parameter.default)
        elif parameter.kind is not parameter.VAR_KEYWORD:
            args.append(values.get(name, parameter.default))
    for value in *args, *kwargs.values():
        # A class that is handed its hash would only give the old one back.
        is_its_hash = type(value) is int and hash(value) == hash(hash(it))
        if is_its_hash or value is inspect.Parameter.empty:
            raise TypeError("its attributes do not make it")
    return type(it)(*args, **kwargs)


def _why_lost(it: object, name: str) -> str:
    return (
        f"`{type(it).__qualname__}.{name}` keeps a hash from a process that hashed texts in another "
        "way. Give the class a `__setstate__` that makes it anew"
    )
