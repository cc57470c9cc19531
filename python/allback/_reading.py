"""Reads the pickle of a task's arguments or of a result, which another process has made.

That may have hashed texts in another way, and spelt paths so. No code runs in this process but what `__reduce__` names.
"""

import copy
import functools
import io
import pickle
import sys
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import PosixPath, PurePosixPath
from types import FunctionType
from typing import Any, ClassVar

from . import _pickling, _poison, _remaking, _stored_hashes
from ._native import TableRef
from ._parts import assign, attributes_of
from .errors import AllbackError

# Whether this process runs tasks. A client may well read a result without asking for its hash.
is_in_job = False
# Whether an earlier release has begun the running task's job. Those take a stored hash as it is, unless it is known to be stale.
is_trusting = False
# Whether this process runs a job's new program.
is_mended = False


def loads(
    data: bytes,
    tables: Sequence[TableRef] = (),
    main: str | None = None,
    respell: Callable[[str], str] | None = None,
    *,
    is_trusted: bool = False,
    is_moved: bool = False,
    is_earlier: bool = False,
) -> Any:
    """`main` names the module that is meant by `__main__`.

    One that `is_trusted` keeps a stored hash that cannot be judged. One that `is_moved` is known to be from a process
    with other hashes, and gets plain ones anew. One that `is_earlier` gets what the release that wrote it has promised.
    """
    if not respell and pickle.STACK_GLOBAL not in data:
        return _pickling.loads(data, tables, main)
    fast = _Reader(io.BytesIO(data))
    fast.tables, fast.main = tables, main
    if not respell:
        value = fast.load()
        if not (fast.has_suspects and any(stale_among([*fast.memo.copy().values()], is_earlier))):
            return value
    slow = _Mender(data, fast.find_class, respell or str)
    slow.is_trusted, slow.is_moved, slow.is_earlier = is_trusted, is_moved, is_earlier
    try:
        value = slow.load()
    except TypeError as error:
        # A set has asked for a hash that is poison.
        if slow.why_lost:
            raise AllbackError(slow.why_lost) from error
        raise
    # Those that were made of their hash.
    made = [it for it in slow.memo.values() if id(it) not in slow.checked]
    for it, name in stale_among(made, is_earlier):
        if not (has_own_way(type(it)) or slow.keeps(it, name)):
            why = _stored_hashes.why(it, name)
            raise _poison.fail(why) if is_in_job else AllbackError(why)
    if slow.why_lost:
        warnings.warn(slow.why_lost, stacklevel=1)
    return value


def stale_among(objects: Sequence[Any], is_earlier: bool = False) -> Iterator[tuple[Any, str]]:
    """Of all that a pickle has made: those with a stored hash that came with it and may not fit, and its name."""
    classes = dict(zip(map(id, map(type, objects)), map(type, objects), strict=True))
    if suspects := {key for key, cls in classes.items() if _stored_hashes.may_have(cls)}:
        copied = {*map(id, numbers_in(objects))}
        for it in objects:
            if id(type(it)) in suspects:
                yield from ((it, name) for name in _stale(it, copied, is_earlier))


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


def _stale(it: Any, copied: set[int], is_earlier: bool) -> list[str]:
    """An earlier release has promised to keep any number that is not evidently a hash."""
    cls, values = type(it), attributes_of(it)
    if issubclass(cls, tuple):
        values.update(zip(getattr(cls, "_fields", ()), tuple.__iter__(it), strict=False))
    return [
        name
        for name in _stored_hashes.among(cls, values)
        if (not is_earlier or _stored_hashes.is_evident(cls, name))
        and copied.issuperset(map(id, _stored_hashes.numbers(values[name])))
        and not _stored_hashes.fits(cls, values, name)
    ]


class _Reader(_pickling.Unpickler):
    has_suspects = False

    def find_class(self, module: str, name: str) -> Any:
        try:
            found = super().find_class(module, name)
        except ModuleNotFoundError:
            # The job's new program may be the earlier one's file under another name.
            found = vars(main := sys.modules["__main__"]).get(name.partition(".")[0])
            if not is_mended or getattr(found, "__module__", "") != main.__name__:
                raise
            found = super().find_class("__main__", name)
        # A function may make an object of any class.
        self.has_suspects |= not issubclass(type(found), type) or _stored_hashes.may_have(found)
        return found


# Only Python's slow unpickler shows each object before that goes into a set or into another's hash.
_Slow: Any = pickle._Unpickler


class _Mender(_Slow):  # type: ignore[misc]
    why_lost = ""
    is_trusted = is_moved = is_earlier = is_in_child = False

    def __init__(
        self, data: bytes, find_class: Callable[[str, str], Any], respell: Callable[[str], str]
    ) -> None:
        super().__init__(io.BytesIO(data))
        self.data, self.find_class, self.respell = data, find_class, respell
        # The objects that may store a hash, in the order of the pickle. Each is kept, so that no other gets its address.
        self.checked: dict[int, object] = {}
        # In a child: what their classes give equal objects, by their numbers in that order.
        self.remade: dict[int, dict[str, Any]] = {}

    def load_build(self) -> None:
        it, state = self.stack[-2:]
        if not _stored_hashes.may_have(cls := type(it)):
            return super().load_build()  # type: ignore[no-any-return]
        copied = [it for it in _parts_of(state, 3) if type(it) is int]
        super().load_build()
        self.checked[id(it)] = it
        if not (names := _stale(it, {*map(id, copied)}, self.is_earlier)):
            return
        if has_own_way(cls):
            # The class has got its `__reduce__` since this pickle was made.
            fresh = copy.copy(it)
            # It may store its hash only once it is asked.
            hash(fresh)
            assign(it, {name: getattr(fresh, name) for name in names})
        elif self.is_in_child:
            self.remade[len(self.checked)] = _remaking.hashes_anew(it, names)
            assign(it, self.remade[len(self.checked)])
        else:
            self._settle(it, names, self._remade_by_a_child.get(len(self.checked), {}))

    def _settle(self, it: object, names: list[str], anew: dict[str, Any]) -> None:
        cls, old = type(it), dict(attributes_of(it))
        for name in (name for name in names if anew.get(name) != old[name]):
            # Any other may depend on what the constructor has done there, such as to number a symbol.
            is_plain = name in anew and _stored_hashes.fits(cls, old | anew, name)
            if self.is_earlier and not is_plain:
                # That release called the class here.
                anew = _remaking.of_an_equal(it, names)
            is_due = self.is_earlier or (self.is_moved and is_plain)
            # A class that is handed its number gives its default.
            if is_due and name in anew and name in _stored_hashes.among(cls, old | anew):
                assign(it, {name: anew[name]})
            elif not self.keeps(it, name):
                assign(it, {name: self._lose(it, name)})
                _poison.guard(getattr(it, "__dict__", {}), [name])

    def keeps(self, it: object, name: str) -> bool:
        """Whether it takes a number that it cannot judge, as that job always has. The job's log then says so."""
        if self.is_trusted and not self.is_in_child:
            why = _stored_hashes.why(it, name)
            warnings.warn(f"an earlier release has begun this job, and {why}", stacklevel=1)
        return self.is_trusted

    def _lose(self, it: object, name: str) -> Any:
        self.why_lost = _stored_hashes.why(it, name)
        return _poison.fail(self.why_lost) if is_in_job else _poison.poison(self.why_lost)

    @functools.cached_property
    def _remade_by_a_child(self) -> dict[int, dict[str, Any]]:
        return _remaking.in_a_child(self._remake) or {}

    def _remake(self) -> dict[int, dict[str, Any]]:
        again = _Mender(self.data, self.find_class, self.respell)
        again.is_in_child, again.is_earlier, again.is_trusted = (
            True,
            self.is_earlier,
            self.is_trusted,
        )
        again.load()
        return again.remade

    def load_newobj(self) -> None:
        """A named tuple is made of its hash."""
        fields = self.stack[-1]
        super().load_newobj()
        cls = type(it := self.stack[-1])
        if not (hasattr(cls, "_fields") and _stored_hashes.may_have(cls)):
            return
        copied = {*map(id, numbers_in([fields]))}
        if issubclass(cls, tuple) and (names := _stale(it, copied, self.is_earlier)):
            if has_own_way(cls):
                self.stack[-1] = copy.copy(it)
            elif not self.keeps(it, names[0]):
                self.stack[-1] = it._replace(**{name: self._lose(it, name) for name in names})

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
        pickle.NEWOBJ[0]: load_newobj,
        pickle.MEMOIZE[0]: load_memoize,
    }
