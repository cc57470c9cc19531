"""Pickles values that may contain table references.

The references travel beside the bytes, where the runtime counts them. Any other pickler gets
`UncountedReference`.
"""

import base64
import functools
import io
import math
import pickle
import re
from collections.abc import Sequence
from typing import Any

from ._native import TableRef
from .errors import UncountedReference

PROTOCOL = 5


def dumps(value: object) -> tuple[bytes, Sequence[TableRef]]:
    try:
        return pickle.dumps(value, PROTOCOL), ()
    except UncountedReference:
        pass
    file = io.BytesIO()
    pickler = _Pickler(file, PROTOCOL)
    pickler.tables = []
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


def to_json(value: object) -> tuple[object, Sequence[TableRef]]:
    """A prover's result must be JSON. Plain data travels as itself, so that anyone can read it."""
    if _is_plain(value, 32):
        return value, ()
    data, tables = dumps(value)
    return {"$pickle": base64.b64encode(data).decode()}, tables


def from_json(value: Any, tables: Sequence[TableRef]) -> Any:
    if isinstance(value, dict) and list(value) == ["$pickle"]:
        return loads(base64.b64decode(value["$pickle"]), tables)
    return {"value": value, "tables": tables} if tables else value


def _is_plain(value: Any, depth: int) -> bool:
    """Whether JSON gives it back exactly as it is. Deeper data may be cyclic."""
    kind = type(value)
    if kind is dict:
        # With those keys, it could be mistaken for a result that is pickled or refers to tables.
        has_plain_keys = all(type(key) is str and key not in ("tables", "$pickle") for key in value)
        return has_plain_keys and _is_plain([*value, *value.values()], depth)
    if kind is list:
        return depth > 0 and all(_is_plain(item, depth - 1) for item in value)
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

    def reducer_override(self, value: Any) -> Any:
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
