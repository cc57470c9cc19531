"""Reads a pickle from a process that had other addresses, and may have hashed texts or spelt paths in another way.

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
from ._hashes import Habits, KeptHashes
from ._native import TableRef
from ._parts import assign, attributes_of
from ._poison import poison
from .errors import AllbackError


def loads(
    data: bytes,
    tables: Sequence[TableRef],
    respell: Callable[[str], str] = str,
    *,
    main: str | None = None,
    texts_hash_alike: bool = False,
) -> Any:
    fast = _Watchful(io.BytesIO(data))
    fast.tables, fast.main, fast.texts_hash_alike = tables, main, texts_hash_alike
    try:
        if respell is str:
            value = fast.load()
            if not fast.has_suspects or not fast.has_unfit():
                return value
    except _WouldOverwrite:
        pass
    slow = _Mender(io.BytesIO(data))
    slow.respell, slow.find_class = respell, super(_Watchful, fast).find_class
    slow.hashes = KeptHashes(texts_hash_alike=texts_hash_alike)
    try:
        return slow.load()
    except TypeError as error:
        # A set has asked for a hash that is poison.
        if slow.why_lost:
            raise AllbackError(slow.why_lost) from error
        raise


def checker(hashes: KeptHashes) -> Callable[[object], None]:
    """It refuses what `loads` could not mend. One object stands for its class."""
    mended: set[int] = set()

    def check(it: object) -> None:
        if id(type(it)) not in mended and Habits.of(type(it)).names and hashes.unfit(it):
            if not _attributes_anew(it):
                hashes.check(it)
            mended.add(id(type(it)))

    return check


class _WouldOverwrite(Exception):
    """The hash of an object that this process has interned."""


class _Watchful(_pickling.Unpickler):
    texts_hash_alike: bool
    has_suspects = False

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if issubclass(type(found), type) and (habits := Habits.of(found)).may_keep:
            if habits.names and habits.may_intern:
                raise _WouldOverwrite
            self.has_suspects |= bool(habits.names) or not self.texts_hash_alike
        return found

    def has_unfit(self) -> bool:
        hashes = KeptHashes(texts_hash_alike=self.texts_hash_alike)
        return any(map(hashes.unfit, self.memo.copy().values()))


# Only Python's slow unpickler shows each object before that goes into a set or into another's hash.
_Slow: Any = pickle._Unpickler


class _Mender(_Slow):  # type: ignore[misc]
    why_lost = ""

    def load_build(self) -> None:
        habits = Habits.of(type(it := self.stack[-2]))
        before = attributes_of(it) if habits.may_keep and habits.names else {}
        super().load_build()
        # One that is equal only to itself may have any hash.
        equals: Any = type(it).__eq__
        if equals is not object.__eq__ and (names := self.hashes.unfit(it)):
            fresh = before if before.keys() >= {*names} else _attributes_anew(it)
            if not habits.names and fresh:
                # It may be a key that is drawn for each object.
                again = _attributes_anew(it)
                fresh = {k: fresh[k] for k in names if k in fresh and fresh[k] == again.get(k)}
            for name in names:
                if name in fresh:
                    assign(it, {name: fresh[name]})
                elif habits.names:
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
        f"`{type(it).__qualname__}.{name}` keeps a hash that is another in this "
        "process. Give the class a `__setstate__` that makes it anew"
    )
