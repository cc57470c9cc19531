"""What tasks and clients alike can do with tables."""

from __future__ import annotations

import io
import os
import threading
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, TypeAlias

from . import _native
from ._native import TableRef, Writer
from ._task import Call, P, Task
from .errors import AllbackError

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    TableData: TypeAlias = "ReadableBuffer | os.PathLike[str] | TableWriter"


# A writer takes a buffer in pieces of this size, so that it never copies much.
_PIECE_BYTES = 1 << 20


class TableWriter(io.RawIOBase):
    """A binary file to write a table's bytes to, and then to give to `put`.

    It holds a few megabytes. The rest waits on this node's disk.
    """

    def __init__(self, native: Writer) -> None:
        self._native, self._pid = native, os.getpid()
        # As in a file, two threads' calls must not be mixed.
        self._lock = threading.RLock()

    def writable(self) -> bool:
        return True

    def write(self, data: ReadableBuffer, /) -> int:
        if os.getpid() != self._pid:
            raise AllbackError("a forked child cannot write to its parent's writer")
        view = memoryview(data)
        # The names of a structure's fields stand between colons.
        if "O" in "".join(view.format.split(":")[::2]):
            raise TypeError("an array of objects has only their addresses: put its pickle")
        if not view.nbytes:
            return 0
        view = view.cast("B") if view.c_contiguous else memoryview(view.tobytes())
        with self._lock:
            for start in range(0, len(view), _PIECE_BYTES):
                self._native.write(view[start : start + _PIECE_BYTES].tobytes())
        return len(view)


class Tables:
    """Makes and reads tables."""

    __slots__ = ()

    _native: _native.Client | _native.Context

    def put(self, data: TableData, references: Iterable[TableRef] = ()) -> TableRef:
        """Makes a table of some bytes, or of an array's. A task does not wait for the save, and a client does.

        They need not fit in memory: `data` may be a file's `pathlib.Path`, or a `writer`.
        The table keeps those in `references` for as long as it lasts.
        """
        return self._native.put(self._given(data), list(references))

    def writer(self) -> TableWriter:
        """Starts on the bytes of a table that is made a piece at a time."""
        return TableWriter(self._native.writer())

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
        return self._native.put_object(location, self._call(cleanup, args, kwargs))

    def map(self, table: TableRef) -> memoryview:
        """A read-only view of this machine's one copy of a table, fetched if need be."""
        return self._native.map(table)

    def read(self, table: TableRef, start: int, stop: int) -> bytes:
        """A table's bytes from `start` up to `stop`. It fetches only the blocks that they are in."""
        return self._native.read(table, start, stop)

    def _call(self, task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
        raise NotImplementedError

    def _given(self, data: TableData) -> bytes | os.PathLike[str] | Writer:
        if type(data) is bytes or isinstance(data, os.PathLike):
            return data
        if isinstance(data, TableWriter):
            return data._native
        # A buffer could change while it is being saved.
        writer = self.writer()
        writer.write(data)
        return writer._native
