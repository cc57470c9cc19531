"""Pickles values that may contain table references.

The references travel beside the bytes, where the runtime counts them. Any other pickler gets
`UncountedReference`.
"""

import copyreg
import functools
import hashlib
import io
import pickle
import pickletools
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, ClassVar

from . import _sympy
from ._native import TableRef
from .errors import UncountedReference

PROTOCOL = 5
# Sets are left as they are if it takes more steps to order them than so many, and than so many more
# for each byte of the pickle. Members that share much would take its size squared.
STEPS_TO_ORDER = 2_000_000, 4
# A step is one object, or so many bytes.
STEP_BYTES = 256
# A task or a result of more is refused.
MAX_PAYLOAD_BYTES = 1 << 20

# Gives a hash of what a table holds.
Likeness = Callable[[TableRef], bytes | None]


def check_size(size: int) -> None:
    if size > MAX_PAYLOAD_BYTES:
        raise ValueError(
            f"a payload of {size} bytes is over the limit of {MAX_PAYLOAD_BYTES}: put it in a table"
        )


def dumps(value: object) -> tuple[bytes, Sequence[TableRef]]:
    # It refuses tables, and some of sympy's objects. Any other error comes again below.
    with suppress(Exception):
        if _sympy.MARK not in (data := pickle.dumps(value, PROTOCOL)):
            return data, ()
    return dumps_noting(value, lambda _: None)


def dumps_noting(value: object, note: Callable[[object], None]) -> tuple[bytes, Sequence[TableRef]]:
    """Shows `note` each object that is not plain data."""
    file = io.BytesIO()
    pickler = _Pickler(file, PROTOCOL)
    pickler.tables, pickler.note = [], note
    pickler.dump(value)
    return file.getvalue(), pickler.tables


def visit(value: object, see: Callable[[object], None]) -> None:
    """Shows `see` each object in it, plain data too."""

    class Visitor(_Pickler):
        def persistent_id(self, it: object) -> None:
            see(it)

    visitor = Visitor(io.BytesIO(), PROTOCOL)
    visitor.tables, visitor.note = [], lambda _: None
    visitor.dump(value)


def dumps_in_order(
    value: object, likeness: Likeness, release: int = 0
) -> tuple[bytes, Sequence[TableRef]]:
    """Like `dumps`, but slower, and alike for equal values: whatever a set's order, and whichever texts are one object.

    An earlier `release` saw only to the order.
    """
    data, tables = dumps(value)
    if len(data) <= MAX_PAYLOAD_BYTES and (not release or _has_sets(value, data)):
        with suppress(RecursionError, _TooMuch):
            steps = STEPS_TO_ORDER[0] + STEPS_TO_ORDER[1] * len(data)
            return _Order(steps, likeness, not release).dumps(value)
    return data, tables


def _has_sets(value: object, data: bytes) -> bool:
    """Whether its pickle has any. Each is noted in its memo at once, which spares reading most."""
    if pickle.STACK_GLOBAL in data:
        named: list[object] = []
        dumps_noting(value, named.append)
        if any(isinstance(it, type) and issubclass(it, set | frozenset) for it in named):
            return True
    if not any(code + pickle.MEMOIZE in data for code in (pickle.EMPTY_SET, pickle.FROZENSET)):
        return False
    return any(code.name in ("EMPTY_SET", "FROZENSET") for code, _, _ in pickletools.genops(data))


def loads(data: bytes, tables: Sequence[TableRef], main: str | None = None) -> Any:
    """`main` names the module that is meant by `__main__`, if that is not this process's."""
    if not tables and not main:
        return pickle.loads(data)
    unpickler = Unpickler(io.BytesIO(data))
    unpickler.tables, unpickler.main = tables, main
    return unpickler.load()


def table(index: int) -> TableRef:
    """Stands for a reference in a pickle, and is replaced as that is read."""
    raise UncountedReference("this pickle has been parted from its table references")


class _Pickler(pickle.Pickler):
    tables: list[TableRef]
    note: Callable[[object], None]

    def reducer_override(self, value: Any) -> Any:
        self.note(value)
        if type(value) is not TableRef:
            return _sympy.parts(value) or NotImplemented
        self.tables.append(value)
        return table, (len(self.tables) - 1,)


class _TooMuch(Exception):
    pass


class _Set(list[object]):
    """Stands for one in a pickle, and keeps it so that no other gets its `id`."""

    original: object


class _FrozenSet(_Set):
    pass


class _Order:
    """That of the sets in one value. Their members are sorted by digests of their own pickles."""

    def __init__(self, steps: int, likeness: Likeness, joins: bool) -> None:
        self.likeness = functools.cache(likeness)
        self.sets: dict[int, _Set] = {}
        self.left, self.joins = steps, joins
        self._firsts: dict[object, object] = {}

    def joined(self, it: Any) -> object:
        """The first that was met of the texts that are just like it. A task may tell two tuples apart by `is`."""
        is_text = type(it) is str or type(it) is bytes
        return self._firsts.setdefault((type(it), it), it) if is_text else it

    def spend(self, steps: int) -> None:
        self.left -= steps
        if self.left < 0:
            raise _TooMuch

    def dumps(self, value: object) -> tuple[bytes, Sequence[TableRef]]:
        file = io.BytesIO()
        pickler = _OrderlyPickler(file, PROTOCOL)
        pickler.order, pickler.tables, pickler.note = self, [], lambda _: None
        pickler.dump(value)
        return file.getvalue(), pickler.tables

    def rank(self, member: object) -> bytes:
        is_simple = type(member) in (int, str, bytes)
        data, tables = (pickle.dumps(member, PROTOCOL), ()) if is_simple else self.dumps(member)
        data += b"".join(self.likeness(it) or b"" for it in tables)
        self.spend(1 + len(data) // STEP_BYTES)
        return hashlib.sha256(data).digest()

    def of(self, members: set[object] | frozenset[object]) -> _Set:
        if id(members) not in self.sets:
            # It is empty meanwhile, for a member that refers back to it.
            listed = self.sets[id(members)] = _Set() if type(members) is set else _FrozenSet()
            listed.original = members
            listed += sorted(members, key=self.rank)
        return self.sets[id(members)]


# Python's fast pickler does not show its sets to a subclass.
_Slow: Any = pickle._Pickler


class _OrderlyPickler(_Slow):  # type: ignore[misc]
    dispatch: ClassVar = {**_Slow.dispatch, _Set: _Slow.save_set, _FrozenSet: _Slow.save_frozenset}

    def reducer_override(self, value: Any) -> Any:
        kind: Any = type(value)
        is_set = kind.__reduce__ in (set.__reduce__, frozenset.__reduce__)
        if (
            not is_set
            or kind.__reduce_ex__ is not object.__reduce_ex__
            or kind in copyreg.dispatch_table
        ):
            return _Pickler.reducer_override(self, value)
        # It is of a subclass, and would be pickled as a list of its members.
        return kind, (list(self.order.of(value)),), *value.__reduce__()[2:]

    def save(self, value: Any, save_persistent_id: bool = True) -> None:
        self.order.spend(1)
        value = self.order.joined(value) if self.order.joins else value
        if type(value) in (set, frozenset):
            value = self.order.of(value)
        elif type(value) is pickle.PickleBuffer:
            # The slow pickler would take an empty one for the very same object as `b""`.
            with value.raw() as view:
                value = bytes(view) if view.readonly else bytearray(view)
        super().save(value)


class Unpickler(pickle.Unpickler):
    tables: Sequence[TableRef]
    main: str | None

    def find_class(self, module: str, name: str) -> Any:
        if name == "table" and module == __name__:
            return self.tables.__getitem__
        return super().find_class(self.main if self.main and module == "__main__" else module, name)
