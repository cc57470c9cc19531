"""Pickles values that may contain table references.

The references travel beside the bytes, where the runtime counts them. Any other pickler gets
`UncountedReference`.
"""

import copyreg
import functools
import hashlib
import io
import json
import math
import pickle
import pickletools
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, ClassVar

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
    try:
        return pickle.dumps(value, PROTOCOL), ()
    except UncountedReference:
        pass
    return dumps_noting(value, lambda _: None)


def dumps_noting(value: object, note: Callable[[object], None]) -> tuple[bytes, Sequence[TableRef]]:
    """Shows `note` each object that is not plain data."""
    file = io.BytesIO()
    pickler = _Pickler(file, PROTOCOL)
    pickler.tables, pickler.note = [], note
    pickler.dump(value)
    return file.getvalue(), pickler.tables


def dumps_in_order(value: object, likeness: Likeness) -> tuple[bytes, Sequence[TableRef]]:
    """Like `dumps`, but slower, and alike in every process, which a set's order is not."""
    data, tables = dumps(value)
    if len(data) <= MAX_PAYLOAD_BYTES and _has_sets(value, data):
        with suppress(RecursionError, _TooMuch):
            steps = STEPS_TO_ORDER[0] + STEPS_TO_ORDER[1] * len(data)
            return _Order(steps, likeness).dumps(value)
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
    unpickler = _Unpickler(io.BytesIO(data))
    unpickler.tables, unpickler.main = tables, main
    return unpickler.load()


@functools.lru_cache(1024)
def word(text: str) -> str:
    """Escapes what has a meaning in a prover's line."""
    return re.sub(r"[\x00-\x20:@]", lambda it: f"\x1b{ord(it[0]):02x}", text)


def to_line(data: bytes) -> bytes:
    """A prover's arguments must have no newline."""
    return data.replace(b"\x1b", b"\x1b1b").replace(b"\n", b"\x1b0a")


def from_line(line: bytes) -> bytes:
    return line.replace(b"\x1b0a", b"\n").replace(b"\x1b1b", b"\x1b")


def key(data: bytes) -> str:
    """A tag or a statement as a word that stands for just these bytes."""
    return re.sub(rb"[^!-9;-~]", lambda it: b"\x1b%02x" % it[0][0], data).decode() or "\x1b"


def from_prover(text: bytes, is_pickle: bool, tables: Sequence[TableRef]) -> Any:
    """A result in a prover's line. Only the worker says what is a pickle: no JSON ever is."""
    if is_pickle:
        return loads(from_line(text), tables)
    return {"value": json.loads(text), "tables": tables} if tables else json.loads(text)


def is_plain(value: Any) -> bool:
    """Whether JSON gives it back exactly as it is. Deeper data may be cyclic.

    It must also fit in a result: a part that is shared is written out each time.
    """
    unread, room = [(value, 32)], MAX_PAYLOAD_BYTES
    while unread:
        value, depth = unread.pop()
        room -= 1 + (len(value) if type(value) is str else 0)
        if room < len(unread) or not _is_plain_itself(value):
            return False
        if type(value) in (list, dict):
            if not depth:
                return False
            parts = value if type(value) is list else [*value, *value.values()]
            unread += ((part, depth - 1) for part in parts)
    return True


def _is_plain_itself(value: Any) -> bool:
    kind = type(value)
    if kind is dict:
        # With those keys, it could be mistaken for a result that is pickled or refers to tables.
        has_plain_keys = all(type(key) is str and key not in ("tables", "$pickle") for key in value)
        # With these, it would be refused as a table reference that was read as plain data.
        is_mention = value.keys() == {"table_index", "len", "nesting"}
        return has_plain_keys and not is_mention
    if kind is list:
        return True
    if kind is str:
        return bool(value.isascii() or value == value.encode(errors="ignore").decode())
    if kind is int:
        return bool(-(2**63) <= value < 2**64)
    return math.isfinite(value) if kind is float else value is None or kind is bool


def table(index: int) -> TableRef:
    """Stands for a reference in a pickle, and is replaced as that is read."""
    raise UncountedReference("this pickle has been parted from its table references")


class _Pickler(pickle.Pickler):
    tables: list[TableRef]
    note: Callable[[object], None]

    def reducer_override(self, value: Any) -> Any:
        self.note(value)
        if type(value) is not TableRef:
            return NotImplemented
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

    def __init__(self, steps: int, likeness: Likeness) -> None:
        self.likeness = functools.cache(likeness)
        self.sets: dict[int, _Set] = {}
        self.left = steps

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
        if type(value) in (set, frozenset):
            value = self.order.of(value)
        elif type(value) is pickle.PickleBuffer:
            # The slow pickler would take an empty one for the very same object as `b""`.
            with value.raw() as view:
                value = bytes(view) if view.readonly else bytearray(view)
        super().save(value)


class _Unpickler(pickle.Unpickler):
    tables: Sequence[TableRef]
    main: str | None

    def find_class(self, module: str, name: str) -> Any:
        if name == "table" and module == __name__:
            return self.tables.__getitem__
        return super().find_class(self.main if self.main and module == "__main__" else module, name)
