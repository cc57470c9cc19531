"""What tasks and clients alike can do with tables."""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING

from . import _native
from ._native import TableRef
from ._task import P, Task

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class Tables:
    """Makes and reads tables."""

    __slots__ = ()

    _native: _native.Client | _native.Context

    def put(self, data: ReadableBuffer, references: Iterable[TableRef] = ()) -> TableRef:
        """Makes a table of some bytes, or of an array's. It returns once they are saved.

        The table keeps those in `references` for as long as it lasts.
        """
        return self._native.put(_to_bytes(data), list(references))

    def references(self, table: TableRef) -> list[TableRef]:
        """The references that a table was put with, in order."""
        return self._native.references(table)

    def put_object(
        self, location: str, cleanup: Task[P], /, *args: P.args, **kwargs: P.kwargs
    ) -> TableRef:
        """Counts references to an object that is stored elsewhere, such as a file or a bucket key.

        A table with its `location` stands for it. When that is freed, `cleanup` runs at least once.
        Call this before making the object, and never use a location twice.
        """
        return self._native.put_object(location, cleanup._call(args, kwargs))

    def map(self, table: TableRef) -> memoryview:
        """A read-only view of this machine's one copy of a table, fetched if need be."""
        return self._native.map(table)

    def read(self, table: TableRef, start: int, stop: int) -> bytes:
        """A table's bytes from `start` up to `stop`. It fetches only the chunks that they are in."""
        return self._native.read(table, start, stop)


def _to_bytes(data: ReadableBuffer) -> bytes:
    """Copies whatever could change while it is being saved."""
    return data if type(data) is bytes else memoryview(data).tobytes()
