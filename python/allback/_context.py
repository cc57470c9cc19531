"""What a running task can do."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from . import _native
from ._native import TableRef
from ._task import P, Task

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class Context:
    """A task's first argument.

    Children, results and counts take effect together, and exactly once, when the task returns. If
    it raises or its worker fails, they are dropped and the task runs again.
    """

    __slots__ = ("_native",)

    def __init__(self, native: _native.Context) -> None:
        self._native = native

    def spawn(self, task: Task[P], /, *args: P.args, **kwargs: P.kwargs) -> None:
        """Adds a child, which starts after this task has returned. Its arguments are pickled now."""
        self._native.spawn(task._call(args, kwargs))

    def flush(self, name: int) -> None:
        """Starts the children spawned so far, and waits until the cluster has accepted them.

        They run even if this task then fails. The first flush of each `name` wins, so give the same
        name to the same children in every run, and never use one twice in a run.
        """
        self._native.flush(name)

    def put(self, data: ReadableBuffer) -> TableRef:
        """Makes a table of some bytes, or of an array's. It returns once they are saved."""
        return self._native.put(to_bytes(data))

    def map(self, table: TableRef) -> memoryview:
        """A read-only view of this worker's one copy of a table, fetched if need be."""
        return self._native.map(table)

    def emit(self, result: object) -> None:
        """Adds a result to the job. Tables in it last until the job is deleted."""
        self._native.emit(result)

    def add(self, counter: str, amount: int = 1) -> None:
        """Adds to one of the job's counters, which have 64 bits and no sign."""
        self._native.add(counter, amount)

    def max(self, counter: str, value: int) -> None:
        """Raises one of the job's counters to at least `value`. Do not also add to it."""
        self._native.max(counter, value)

    def is_cancelled(self) -> bool:
        """Whether nothing that this run does can count any more. A long task should then return."""
        return self._native.is_cancelled()

    @property
    def kept(self) -> dict[Any, Any]:
        """What this worker's tasks keep between them.

        Table references belong here and not in a global: this starts afresh when the worker is
        fenced, which is when they become void.
        """
        return self._native.kept()

    @property
    def depth(self) -> int:
        """How many ancestors this task has."""
        return self._native.depth()

    @property
    def worker(self) -> str:
        """The identity of the worker that it runs on."""
        return self._native.worker()


def to_bytes(data: ReadableBuffer) -> bytes:
    """Copies whatever could change while it is being saved."""
    return data if type(data) is bytes else memoryview(data).tobytes()
