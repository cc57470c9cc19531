"""Pickles values that may contain table references.

The references travel beside the bytes, where the runtime counts them. Any other pickler gets
`UncountedReference`.
"""

import io
import pickle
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
