"""Reads a pickle from a process that hashed texts, or spelt paths, in another way.

An object that keeps its hash would be found in no set here. Unless its writer has seen to that, it gets one by its
class's formula. If there is none, its hash is poison, and the rest of it can still be read.
"""

import functools
import io
import pickle
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import PosixPath, PurePosixPath
from typing import Any, ClassVar

from . import _modules, _pickling, _renewing
from ._hashes import KeptHashes
from ._native import TableRef
from ._parts import assign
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


def renew_in_users_pickles() -> None:
    """In a job's new program. Its tables may have pickles that the earlier one has made, with other hashes."""
    usual = pickle.loads

    @functools.wraps(usual)
    def renewing(data: Any, /, **options: Any) -> Any:
        is_ours = sys._getframe(1).f_globals.get("__package__") == __package__
        if is_ours or options or not _renewing.may_be_in(data):
            return usual(data, **options)
        return loads(data, ())

    _modules.replace(usual, renewing)


class _MayKeepAHash(Exception):
    pass


class _UntilAKeptHash(_pickling.Unpickler):
    hashes: KeptHashes

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if issubclass(type(found), type) and (
            self.hashes.names_beside_hash(found) or _renewing.of(found)
        ):
            raise _MayKeepAHash
        return found


# Only Python's slow unpickler shows each object before that goes into a set or into another's hash.
_Slow: Any = pickle._Unpickler


class _Mender(_Slow):  # type: ignore[misc]
    why_lost = ""

    def load_build(self) -> None:
        super().load_build()
        if self.mend and not _renewing.renew(it := self.stack[-1]):
            for name in self.hashes.unfit(it):
                self.why_lost = _why_lost(it, name)
                assign(it, {name: poison(self.why_lost)})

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


def _why_lost(it: object, name: str) -> str:
    return (
        f"`{type(it).__qualname__}.{name}` keeps a hash from a process that hashed texts in another "
        "way. Give the class a `__setstate__` that makes it anew"
    )
