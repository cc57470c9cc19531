"""Reads the pickle of a task's arguments or of a result, which another process has made.

That may have hashed texts in another way, and spelt paths so. No code runs for this but what `__reduce__` names.
"""

import copy
import io
import pickle
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import PosixPath, PurePosixPath
from types import FunctionType
from typing import Any, ClassVar

from . import _pickling, _poison, _stored_hashes
from ._native import TableRef
from ._parts import assign, attributes_of
from .errors import AllbackError

# Whether this process runs tasks. A client may well read a result without asking for its hash.
is_in_job = False
# Whether its job has plan 7 or an earlier one. Those take a stored hash as it is, if texts hash alike.
is_trusting = False


def loads(
    data: bytes,
    tables: Sequence[TableRef] = (),
    main: str | None = None,
    respell: Callable[[str], str] | None = None,
    *,
    is_trusted: bool = False,
) -> Any:
    """`main` names the module that is meant by `__main__`. The stored hashes of one that `is_trusted` are taken as they are."""
    if not respell and (is_trusted or pickle.STACK_GLOBAL not in data):
        return _pickling.loads(data, tables, main)
    fast = _Reader(io.BytesIO(data))
    fast.tables, fast.main = tables, main
    if not respell:
        value = fast.load()
        if not (fast.has_suspects and any(stale_among([*fast.memo.copy().values()]))):
            return value
    slow = _Mender(io.BytesIO(data))
    slow.respell, slow.is_trusted, slow.find_class = respell or str, is_trusted, fast.find_class
    try:
        value = slow.load()
    except TypeError as error:
        # A set has asked for a hash that is poison.
        if slow.why_lost:
            raise AllbackError(slow.why_lost) from error
        raise
    # Those that were made of their hash, as a named tuple is.
    for it, name in stale_among([] if is_trusted else [*slow.memo.values()]):
        if not has_own_way(type(it)):
            why = _stored_hashes.why(it, name)
            raise _poison.fail(why) if is_in_job else AllbackError(why)
    if slow.why_lost:
        warnings.warn(slow.why_lost, stacklevel=1)
    return value


def stale_among(objects: Sequence[Any]) -> Iterator[tuple[Any, str]]:
    """Of all that a pickle has made: those with a stored hash that came with it and may not fit, and its name."""
    classes = dict(zip(map(id, map(type, objects)), map(type, objects), strict=True))
    if suspects := {key for key, cls in classes.items() if _stored_hashes.may_have(cls)}:
        copied = {*map(id, numbers_in(objects))}
        for it in objects:
            if id(type(it)) in suspects:
                yield from ((it, name) for name in _stale(it, copied))


def numbers_in(objects: Iterable[Any]) -> list[int]:
    """Those that any of these containers has."""
    found: list[Any] = []
    for it in objects:
        if (cls := type(it)) is dict:
            found += *it, *it.values()
        elif cls is tuple or cls is list or cls is set or cls is frozenset:
            found += it
    return [it for it in found if type(it) is int]


def has_own_way(cls: Any) -> bool:
    """Whether its author says how it is made anew, and so which of its numbers must be kept."""
    return FunctionType in (type(cls.__reduce__), type(cls.__reduce_ex__))


def _parts_of(state: Any, depth: int) -> Iterator[Any]:
    yield state
    if depth and any(type(state) is cls for cls in (dict, tuple, list)):
        for part in state.values() if type(state) is dict else state:
            yield from _parts_of(part, depth - 1)


def _stale(it: Any, copied: set[int]) -> list[str]:
    cls, values = type(it), attributes_of(it)
    if issubclass(cls, tuple):
        values.update(zip(getattr(cls, "_fields", ()), tuple.__iter__(it), strict=False))
    return [
        name
        for name in _stored_hashes.among(cls, values)
        if copied.issuperset(map(id, _stored_hashes.numbers(values[name])))
        and not _stored_hashes.fits(cls, values, name)
    ]


class _Reader(_pickling.Unpickler):
    has_suspects = False

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        # A function may make an object of any class.
        self.has_suspects |= not issubclass(type(found), type) or _stored_hashes.may_have(found)
        return found


# Only Python's slow unpickler shows each object before that goes into a set or into another's hash.
_Slow: Any = pickle._Unpickler


class _Mender(_Slow):  # type: ignore[misc]
    why_lost = ""

    def load_build(self) -> None:
        it, state = self.stack[-2:]
        if self.is_trusted or not _stored_hashes.may_have(cls := type(it)):
            return super().load_build()  # type: ignore[no-any-return]
        copied = [it for it in _parts_of(state, 3) if type(it) is int]
        super().load_build()
        for name in _stale(it, {*map(id, copied)}):
            # The class may have got its `__reduce__` since this pickle was made.
            if has_own_way(cls):
                assign(it, {name: getattr(copy.copy(it), name)})
                continue
            self.why_lost = _stored_hashes.why(it, name)
            if is_in_job:
                _poison.fail(self.why_lost)
            assign(it, {name: _poison.poison(self.why_lost)})
            _poison.guard(getattr(it, "__dict__", {}), [name])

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
