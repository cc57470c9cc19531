"""Pickles values that may contain table references.

The references travel beside the bytes, where the runtime counts them. Any other pickler gets
`UncountedReference`.
"""

import functools
import io
import json
import math
import pickle
import re
from collections.abc import Callable, Sequence
from typing import Any

from ._native import TableRef
from .errors import UncountedReference

PROTOCOL = 5


def dumps(value: object) -> tuple[bytes, Sequence[TableRef]]:
    try:
        return pickle.dumps(value, PROTOCOL), ()
    except UncountedReference:
        pass
    return dumps_noting(value, lambda _: None)


def dumps_noting(value: object, note: Callable[[object], None]) -> tuple[bytes, Sequence[TableRef]]:
    """Shows `note` all that may be pickled by name: functions, classes and the like."""
    file = io.BytesIO()
    pickler = _Pickler(file, PROTOCOL)
    pickler.tables, pickler.note = [], note
    pickler.dump(value)
    return file.getvalue(), pickler.tables


def loads(data: bytes, tables: Sequence[TableRef]) -> Any:
    if not tables:
        return pickle.loads(data)
    unpickler = _Unpickler(io.BytesIO(data))
    unpickler.tables = tables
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


def is_plain(value: Any, depth: int = 32) -> bool:
    """Whether JSON gives it back exactly as it is. Deeper data may be cyclic."""
    kind = type(value)
    if kind is dict:
        # With those keys, it could be mistaken for a result that is pickled or refers to tables.
        has_plain_keys = all(type(key) is str and key not in ("tables", "$pickle") for key in value)
        # With these, it would be refused as a table reference that was read as plain data.
        is_mention = value.keys() == {"table_index", "len", "nesting"}
        return has_plain_keys and not is_mention and is_plain([*value, *value.values()], depth)
    if kind is list:
        return depth > 0 and all(is_plain(item, depth - 1) for item in value)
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
        if callable(value):
            self.note(value)
        if type(value) is not TableRef:
            return NotImplemented
        self.tables.append(value)
        return table, (len(self.tables) - 1,)


class _Unpickler(pickle.Unpickler):
    tables: Sequence[TableRef]

    def find_class(self, module: str, name: str) -> Any:
        if name == "table" and module == __name__:
            return self.tables.__getitem__
        return super().find_class(module, name)
