"""A worker runs a shipped Python program as `python -Pm allback._prover MODULE...`, in its folder.

It is a prover like any other, and speaks the protocol of `docs/provers.md`. `Conversation` does by
those lines what `_native.Context` does inside a worker.
"""

from __future__ import annotations

import faulthandler
import gc
import json
import math
import mmap
import operator
import os
import signal
import sys
import tempfile
import threading
import time
import weakref
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, ClassVar

from . import _job, _output, _pickling, _threads
from ._context import Context
from ._line import Line
from ._pickling import word
from ._running import run
from ._tables import TableWriter
from ._task import Call, Child
from .errors import AllbackError, UncountedReference

if TYPE_CHECKING:
    from ._tables import TableData

# The program's own, which goes with it. A task may move to another.
FOLDER = os.getcwd()
MAX_OPEN_SCOPES = 100
# What a reference counts for toward the size of a payload.
REFERENCE_BYTES = 10
# Python keeps a file open for each mapping, so a table of up to this size is read instead.
COPIED_BYTES = 1 << 16

_BETWEEN_COLLECTIONS = OrderedDict.fromkeys(["start", "stop"])
# The collector of cycles moves each to the end as it comes. That could disturb an iteration, but not `==`.
_phases = _BETWEEN_COLLECTIONS.copy()


def main(modules: list[str]) -> None:
    _job.restart()
    worker = Worker()
    faulthandler.enable()
    _output.capture()
    _threads.follow_starts()
    # It runs no Python, in which the collector would swallow what a signal's handler raises.
    gc.callbacks.append(_phases.move_to_end)  # type: ignore[arg-type]
    os.register_at_fork(after_in_child=Writer.leave_to_parent)
    # Only the worker has real references. Tasks get these, under the same name.
    for kind in TableRef, PendingTable:
        kind.__module__ = "allback"
        for module in "allback", "allback._pickling":
            setattr(sys.modules[module], kind.__name__, kind)
    names = _job.load(modules)
    gc.freeze()
    worker.names = {word(name): name for name in names}
    worker.line.say(_line(f"allback 2 {' '.join(worker.names)}"))
    while line := worker.line.next_task():
        words, _, arguments = line.partition(b" : ")
        _, number, name, count = words.decode().split(" ")
        worker.line.prefix = f"{number} ".encode()
        worker.serve(worker.names[name], _pickling.from_line(arguments), int(count))


class Watch(weakref.ref[Any]):
    """A weak reference to something of the table with this number."""

    __slots__ = ("number",)
    number: int


def _watch(it: object, number: int, dead: deque[Watch]) -> Watch:
    # It may die on any thread and in the middle of any line, so the worker is told later.
    watch = Watch(it, dead.append)
    watch.number = number
    return watch


def _reap(watches: dict[int, Watch], dead: deque[Watch]) -> Iterator[int]:
    """Takes the dead out of `watches`, and gives their numbers.

    Not during a collection, which clears weak references before it runs the `__del__` that may use them.
    """
    while dead and _phases == _BETWEEN_COLLECTIONS:
        watch = dead.popleft()
        if watches.get(watch.number) is watch:
            del watches[watch.number]
            yield watch.number


class Worker:
    """The line to the worker, and what outlasts a task."""

    def __init__(self) -> None:
        self.line = Line(os.dup(0), os.dup(1))
        # Nothing that a task's libraries read or print must get into the conversation.
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        # The tasks that the worker was told of, by their words.
        self.names: dict[str, str] = {}
        self.conversation = Conversation(None)
        self.kept: dict[Any, Any] = {}
        # The references that are alive, by their numbers in this task's conversation.
        self.tables: dict[int, Watch] = {}
        self.dead_tables: deque[Watch] = deque()
        self._collect_at = 0.0

    def serve(self, name: str, arguments: bytes, count: int) -> None:
        if self.tables:
            self.renumber(count)
        cx: Any = Conversation(self)
        self.conversation = cx
        tables: Any = [TableRef(self, number) for number in range(count)]
        error = run(cx, name, arguments, tables, ShippedContext)
        cx.end()
        del tables
        if self.tables:
            self.forget_dead_tables()
        if self.tables:
            self.line.say(_line(f"keep {','.join(map(str, self.tables))}"))
        self.line.say(_line("done" if error is None else f"error : {word(error)}"))

    def forget_dead_tables(self) -> None:
        if time.monotonic() >= self._collect_at and any(table() for table in self.tables.values()):
            # It may be in a dead cycle, for which Python need not look for a long time.
            if lift := self.conversation.without_time_limit:
                # The task has returned, but the worker's clock would run until `done`.
                self.line.say(lift, is_urgent=True)
            began = time.monotonic()
            gc.collect()
            self._collect_at = began + min(10, 100 * (time.monotonic() - began))
        self.dead_tables.clear()
        self.tables = {n: table for n, table in self.tables.items() if table() is not None}

    def renumber(self, first: int) -> None:
        """Those that were kept come after the new task's own."""
        self.tables = dict(enumerate(self.tables.values(), first))
        for number, reference in self.tables.items():
            reference.number = number
            if (table := reference()) is not None:
                table.number = number


class ShippedContext(Context):
    __slots__ = ()

    def _given(self, data: TableData) -> Any:
        if isinstance(data, os.PathLike | TableWriter):
            return super()._given(data)
        # The worker takes all of it before `put` returns, so it needs no copy.
        view = memoryview(data)
        return view.cast("B") if view.c_contiguous and view.nbytes else view.tobytes()


class Writer:
    """Keeps a table's bytes in a file, for the worker to read."""

    _files: ClassVar[weakref.WeakSet[Any]] = weakref.WeakSet()
    _inherited: ClassVar[list[object]] = []

    def __init__(self) -> None:
        with _without_blame():
            self._file = tempfile.NamedTemporaryFile(dir=FOLDER)  # noqa: SIM115
        self._files.add(self._file)

    @classmethod
    def leave_to_parent(cls) -> None:
        """In a forked child. A file that it dropped would write its buffer once more, and be deleted."""
        cls._inherited += cls._files

    def write(self, data: bytes) -> None:
        self._check()
        with _without_blame():
            self._file.write(data)

    @contextmanager
    def taken(self) -> Iterator[Path]:
        self._check()
        with self._file:
            with _without_blame():
                self._file.flush()
            yield Path(self._file.name)

    def _check(self) -> None:
        if self._file.closed:
            raise ValueError("this table has been put")


@contextmanager
def _without_blame() -> Iterator[None]:
    """A full or broken disk is no fault of the task, and a prover that is killed is not charged."""
    try:
        yield
    except OSError as error:
        # One without a number is from the task's own handler of a signal.
        if error.errno:
            print(f"cannot keep a table's bytes in {FOLDER}: {error}", file=sys.stderr, flush=True)
            os.kill(os.getpid(), signal.SIGKILL)
        raise


class PendingTable:
    """A table that is being saved. Dropping it gives the table up."""

    def __init__(self, table: TableRef) -> None:
        self._table: TableRef | None = table

    def take(self) -> TableRef:
        table, self._table = self._table, None
        if table is None:
            raise ValueError("this table has been put")
        return table

    def __reduce__(self) -> Any:
        raise TypeError("cannot pickle a pending table")


class TableRef:
    """A reference to a table: immutable bytes, saved in the cluster."""

    def __init__(self, worker: Worker, number: int) -> None:
        self._worker, self.number = worker, number
        worker.tables[number] = _watch(self, number, worker.dead_tables)

    @cached_property
    def _about(self) -> list[str]:
        return self._worker.conversation.ask(f"about {self.number}")

    @property
    def id(self) -> str:
        return self._about[0]

    @property
    def nbytes(self) -> int:
        return int(self._about[1])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, TableRef) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"TableRef({self.id}, {self.nbytes} bytes)"

    def __reduce__(self) -> Any:
        raise UncountedReference("a table reference can only travel in a task or a result")

    def __copy__(self) -> TableRef:
        return self

    def __deepcopy__(self, memo: object) -> TableRef:
        return self


class Conversation:
    """What a running task says to its worker."""

    def __init__(self, worker: Worker | None) -> None:
        self._to = worker
        self._copied: dict[int, bytes] = {}
        self._mapped: dict[int, Watch] = {}
        self._unmapped: deque[Watch] = deque()
        # It stays without a view until room may be needed, since a loop may map one table again and again.
        self._last_mapped: mmap.mmap | None = None
        # The line that takes the time out of its latest `limit`.
        self.without_time_limit = b""
        # That line names its tables, so they must not be dropped.
        self._instead: Call | None = None
        # A thread that outlives its task must not get a line in after `done`.
        self._lock = threading.RLock()

    @property
    def _worker(self) -> Worker:
        if not self._to:
            raise AllbackError("this context's task has ended")
        return self._to

    def end(self) -> None:
        with self._lock:
            self._copied.clear()
            self._mapped.clear()
            self._last_mapped = self._instead = None
            self._to = None

    def ask(self, words: str, text: bytes | None = None, data: bytes = b"") -> list[str]:
        """The words of the answer, after the first."""
        return self._exchange(words, text, data)[0]

    def spawn(self, child: Child) -> None:
        self._say(b"".join(self._lines_of(child, 0)))

    def limit(self, seconds: float, instead: Call) -> None:
        words, arguments = self._call("", instead, _place(instead))
        with self._lock:
            self._say(_line(f"limit {float(seconds)}{words}", arguments), is_urgent=True)
            self.without_time_limit, self._instead = _line(f"limit inf{words}", arguments), instead

    def cancel_scope(self) -> None:
        self._say(_line("cancel"))

    def results(self) -> list[Any]:
        with self._lock:
            lines = [line.partition(b" : ") for line in self._exchange("results")[1]]
            heads = [words.decode().split() for words, _, _ in lines]
            tables: Any = [self._numbered(*head[1:3]) for head in heads]
        return [
            _pickling.from_prover(text, "pickle" in head, own)
            for head, (_, _, text), own in zip(heads, lines, tables, strict=True)
        ]

    def scope_was_cancelled(self) -> bool:
        return self.ask("outcome")[0] == "cancelled"

    def unresolved(self) -> int:
        return int(self.ask("unresolved")[0])

    def is_provisional(self) -> bool:
        return self.ask("unresolved")[1] == "provisional"

    def flush(self, name: int) -> None:
        self.ask(f"flush {_unsigned(name)}")

    def put(self, given: bytes | os.PathLike[str] | Writer, inner: Sequence[Any]) -> TableRef:
        # The task may want to catch this, and the worker would end it.
        _pickling.check_size(len(inner) * REFERENCE_BYTES)
        self._last_mapped = None
        if isinstance(given, Writer):
            with given.taken() as path:
                return self.put(path, inner)
        if isinstance(given, os.PathLike):
            # The task may want to catch this, and the worker would end it.
            open(given, "rb").close()
            # A folder such as `/dev/fd` is another one to the worker.
            path = Path(given).absolute()
            path = path.parent.resolve() / path.name
            if "\n" in str(path):
                return self.put(path.read_bytes(), inner)
            return self._table(f"put file {_tables(inner)}", os.fsencode(path))
        return self._table(f"put {len(given)} {_tables(inner)}", data=given)

    def start_put(self, given: bytes | os.PathLike[str] | Writer) -> PendingTable:
        return PendingTable(self.put(given, []))

    def finish_put(self, pending: PendingTable) -> TableRef:
        return pending.take()

    def writer(self) -> Writer:
        return Writer()

    def put_object(self, location: str, cleanup: Call) -> TableRef:
        return self._table(*self._call(f"object {_pickling.key(location.encode())}", cleanup))

    def references(self, table: TableRef) -> list[TableRef]:
        with self._lock:
            return self._numbered(*self.ask(f"references {table.number}"))

    def map(self, table: TableRef) -> memoryview:
        with self._lock:
            number = table.number
            watch = self._mapped.get(number)
            if (known := watch() if watch else self._copied.get(number)) is not None:
                return memoryview(known)
            self._last_mapped = None
            _, length, path = self.ask(f"map {number}")
            with open(path, "rb") as file:
                if int(length) <= COPIED_BYTES:
                    self._copied[number] = file.read()
                    self._say(_line(f"unmap {number}"))
                    return memoryview(self._copied[number])
                mapped = mmap.mmap(file.fileno(), int(length), prot=mmap.PROT_READ)
            self._mapped[number], self._last_mapped = _watch(mapped, number, self._unmapped), mapped
            return memoryview(mapped)

    def read(self, table: TableRef, start: int, stop: int) -> bytes:
        start, stop = _unsigned(start), _unsigned(stop)
        if not start <= stop <= table.nbytes:
            raise ValueError(f"{table} has no bytes from {start} up to {stop}")
        self._last_mapped = None
        return self._exchange(f"read {table.number} {start} {stop - start}")[1][0]

    def emit(self, value: object) -> None:
        self._say_result("emit", value)

    def offer(self, is_max: bool, name: str, value: Any, result: object) -> None:
        if not hasattr(value, "__index__") and math.isnan(value):
            raise ValueError("a bound cannot be NaN")
        score = operator.index(value) if hasattr(value, "__index__") else float(value)
        if isinstance(score, int) and not -(2**63) <= score < 2**63:
            raise OverflowError(f"{score} does not fit in 64 bits")
        sense = "max" if is_max else "min"
        self._say_result(f"offer {sense} {_name(name)} {score}", result, is_urgent=True)

    def best(self, name: str) -> float | None:
        if not 1 <= len(name.encode()) <= 256:
            return None
        [best] = self.ask(f"best {_name(name)}")
        return None if best == "none" else int(best) if best.lstrip("-").isdigit() else float(best)

    def add(self, name: str, amount: int) -> None:
        self._say(_line(f"add {_name(name)} {_unsigned(amount)}"))

    def max(self, name: str, value: int) -> None:
        self._say(_line(f"max {_name(name)} {_unsigned(value)}"))

    def kept(self) -> dict[Any, Any]:
        return self._worker.kept

    def is_cancelled(self) -> bool:
        """If it is, the worker ends this process."""
        return False

    def depth(self) -> int:
        return int(self.ask("where")[0])

    def worker(self) -> str:
        return self.ask("where")[1]

    def _lines_of(self, child: Child, scopes: int) -> Iterator[bytes]:
        if scopes > MAX_OPEN_SCOPES:
            raise ValueError(f"it went over the limit of {MAX_OPEN_SCOPES} scopes in one task")
        call, members, goal = child
        if members is not None:
            yield _line(*self._call("scope", call))
            for member in members:
                yield from self._lines_of(member, scopes + 1)
            yield _line("end")
        elif goal is None:
            yield _line(*self._call("spawn", call, _place(call)))
        elif goal[0] is None:
            yield _line(*self._call(f"once {_pickling.key(goal[1])}", call))
        elif goal[0] not in ("plain", "alternative", "premise"):
            raise ValueError(f"there is no role {goal[0]!r}")
        else:
            role = "" if goal[0] == "plain" else f"role={goal[0]}"
            yield _line(*self._call(f"wait {_pickling.key(goal[1])}", call, role))

    def _call(self, start: str, call: Call, option: str = "") -> tuple[str, bytes]:
        (name, _), arguments, tables, priority, _ = call
        if word(name) not in self._worker.names:
            # It would wait for ever, for a worker that has it.
            raise AllbackError(f"the task {name} is defined too late: import it at a module's top")
        if not hasattr(priority, "__float__"):
            raise TypeError(f"a priority must be a number, not {priority!r}")
        words = f"{start} {word(name)} {_tables(tables)} priority={float(priority)} {option}"
        return words, _pickling.to_line(arguments)

    def _say(self, lines: bytes, *, is_urgent: bool = False) -> None:
        with self._lock:
            self._worker.line.say(lines, is_urgent=is_urgent)

    def _say_result(self, start: str, value: object, *, is_urgent: bool = False) -> None:
        if _pickling.is_plain(value):
            text = json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode()
        else:
            # The tables are held until the line is on its way.
            data, tables = _pickling.dumps(value)
            start, text = f"{start} pickle {_tables(tables)}", _pickling.to_line(data)
        self._say(_line(start, text), is_urgent=is_urgent)

    def _let_go(self) -> None:
        """Tells the worker of the views and the references that have died."""
        for number in _reap(self._mapped, self._unmapped):
            self._say(_line(f"unmap {number}"))
        for number in _reap(self._worker.tables, self._worker.dead_tables):
            self._copied.pop(number, None)
            self._say(_line(f"drop {number}"))

    def _exchange(
        self, words: str, text: bytes | None = None, data: bytes = b""
    ) -> tuple[list[str], list[bytes]]:
        with self._lock:
            if self._unmapped or self._worker.dead_tables:
                self._let_go()
            first, *rest = self._worker.line.ask(_line(words, text), data)
        return os.fsdecode(first).split(" ", 3)[1:], rest

    def _table(self, words: str, text: bytes | None = None, data: bytes = b"") -> TableRef:
        with self._lock:
            return self._numbered(self.ask(words, text, data)[0], "1")[0]

    def _numbered(self, first: str, count: str) -> list[TableRef]:
        return [TableRef(self._worker, int(first) + n) for n in range(int(count))]


def _line(words: str, text: bytes | None = None) -> bytes:
    return words.encode() + b"\n" if text is None else b"%b : %b\n" % (words.encode(), text)


def _place(call: Call) -> str:
    return "" if call[4] is None else f"key={call[4]}"


def _tables(tables: Iterable[Any]) -> str:
    numbers = ",".join(str(table.number) for table in tables)
    return numbers and f"tables={numbers}"


def _name(name: str) -> str:
    if not 1 <= len(name.encode()) <= 256:
        raise ValueError(f"a name must have 1 to 256 bytes, not {len(name.encode())}")
    return word(name)


def _unsigned(number: int) -> int:
    if not 0 <= (number := operator.index(number)) < 2**64:
        raise OverflowError(f"{number} does not fit in 64 bits without a sign")
    return int(number)


if __name__ == "__main__":
    main(sys.argv[1:])
