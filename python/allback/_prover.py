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
import re
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Iterable, Sequence
from functools import cached_property
from pathlib import Path
from typing import IO, Any

from . import _modules, _output, _pickling, _shipping
from ._pickling import word
from ._running import run
from ._task import TASKS, Call, Child
from .errors import AllbackError, UncountedReference

DEFINES_A_TASK = re.compile(rb"^[ \t]*@(allback\.)?task\b", re.MULTILINE)
# The program's own, which goes with it. A task may move to another.
FOLDER = os.getcwd()


def main(modules: list[str]) -> None:
    worker = Worker()
    faulthandler.enable()
    _output.capture()
    # Only the worker has real references. Tasks get these, under the same name.
    for module in sys.modules["allback"], _pickling:
        module.TableRef = TableRef  # type: ignore[attr-defined]
    sys.path.insert(0, os.getcwd())
    notebook = Path(_shipping.NOTEBOOK)
    if notebook.exists():
        _modules.load(modules)
        _shipping.load_notebook(notebook.read_bytes())
    else:
        _modules.load(modules or modules_with_tasks())
    if not TASKS:
        sys.exit("error: the program defines no task")
    for task in TASKS.values():
        # All of a job's tasks run the same program, so none needs a shape.
        task._type = task.name, ""
    gc.freeze()
    names = {word(name): name for name in TASKS}
    worker.say(f"allback 1 {' '.join(names)}")
    while line := worker.hear():
        words, _, arguments = line.partition(b" : ")
        _, name, count = words.decode().split()
        worker.serve(names[name], _pickling.from_line(arguments), int(count))


def modules_with_tasks() -> list[str]:
    files = [path for path in Path().rglob("*.py") if DEFINES_A_TASK.search(path.read_bytes())]
    names = sorted(".".join(path.with_suffix("").parts) for path in files)
    return [name.removesuffix(".__init__") for name in names]


class Worker:
    """The line to the worker, and what outlasts a task."""

    def __init__(self) -> None:
        self._from, self._to = open(os.dup(0), "rb"), open(os.dup(1), "wb")  # noqa: SIM115
        # Nothing that a task's libraries read or print must get into the conversation.
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        # A task may use its context from several threads.
        self.lock = threading.RLock()
        self.kept: dict[Any, Any] = {}
        # The references that are alive, by their numbers in this task's conversation.
        self.tables: dict[int, weakref.ref[TableRef]] = {}
        self._collect_at = 0.0

    def serve(self, name: str, arguments: bytes, count: int) -> None:
        if self.tables:
            self.renumber(count)
        cx: Any = Conversation(self)
        tables: Any = [TableRef(self, number) for number in range(count)]
        error = run(cx, name, arguments, tables)
        with self.lock:
            cx.end()
            del tables
            if self.tables:
                self.forget_dead_tables()
            if self.tables:
                self.say(f"keep {','.join(map(str, self.tables))}")
            self.say("done" if error is None else f"error : {word(error)}")

    def forget_dead_tables(self) -> None:
        if time.monotonic() >= self._collect_at and any(table() for table in self.tables.values()):
            # It may be in a dead cycle, for which Python need not look for a long time.
            began = time.monotonic()
            gc.collect()
            self._collect_at = began + min(10, 100 * (time.monotonic() - began))
        self.tables = {n: table for n, table in self.tables.items() if table() is not None}

    def renumber(self, first: int) -> None:
        """Those that were kept come after the new task's own."""
        self.tables = dict(enumerate(self.tables.values(), first))
        for number, reference in self.tables.items():
            if (table := reference()) is not None:
                table.number = number

    def say(self, words: str, text: bytes | None = None) -> None:
        line = words.encode() if text is None else b"%b : %b" % (words.encode(), text)
        self._to.write(line + b"\n")

    def ask(self, words: str, text: bytes | None = None, data: bytes = b"") -> list[str]:
        """The words of the answer, after the first."""
        with self.lock:
            self.say(words, text)
            self._to.write(data)
            return os.fsdecode(self.hear()).split(" ", 3)[1:]

    def hear(self) -> bytes:
        self._to.flush()
        return self._from.readline()[:-1]

    def hear_bytes(self, count: int) -> bytes:
        data = self._from.read(count)
        self._from.readline()
        return data


class TableRef:
    """A reference to a table: immutable bytes, saved in the cluster."""

    def __init__(self, worker: Worker, number: int) -> None:
        self._worker, self.number = worker, number
        worker.tables[number] = weakref.ref(self)

    @cached_property
    def _about(self) -> list[str]:
        return self._worker.ask(f"about {self.number}")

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

    def __init__(self, worker: Worker) -> None:
        self._line: Worker | None = worker
        self._mapped: dict[int, mmap.mmap] = {}

    @property
    def _worker(self) -> Worker:
        if not self._line:
            raise AllbackError("this context's task has ended")
        return self._line

    def end(self) -> None:
        self._mapped.clear()
        self._line = None

    def spawn(self, child: Child) -> None:
        call, members, goal = child
        with self._worker.lock:
            if members is not None:
                self._say(*_line("scope", call))
                for member in members:
                    self.spawn(member)
                self._say("end")
            elif goal is None:
                self._say(*_line("spawn", call, _place(call)))
            elif goal[0] is None:
                self._say(*_line(f"once x{goal[1].hex()}", call))
            elif goal[0] not in ("plain", "alternative", "premise"):
                raise ValueError(f"there is no role {goal[0]!r}")
            else:
                role = "" if goal[0] == "plain" else f"role={goal[0]}"
                self._say(*_line(f"wait x{goal[1].hex()}", call, role))

    def limit(self, seconds: float, instead: Call) -> None:
        self._say_now(*_line(f"limit {float(seconds)}", instead, _place(instead)))

    def cancel_scope(self) -> None:
        self._say("cancel")

    def results(self) -> list[Any]:
        return self._gather()[0]

    def scope_was_cancelled(self) -> bool:
        return self._gather()[1]

    def unresolved(self) -> int:
        return int(self._worker.ask("unresolved")[0])

    def is_provisional(self) -> bool:
        return self._worker.ask("unresolved")[1] == "provisional"

    def flush(self, name: int) -> None:
        self._worker.ask(f"flush {_unsigned(name)}")

    def put(self, given: bytes | os.PathLike[str] | IO[bytes], inner: Sequence[Any]) -> TableRef:
        if isinstance(given, bytes):
            return self._table(f"put {len(given)} {_tables(inner)}", data=given)
        if isinstance(given, os.PathLike):
            # The task may want to catch this, and the worker would end it.
            open(given, "rb").close()
            return self._table(f"put file {_tables(inner)}", os.fsencode(os.path.abspath(given)))
        with given:
            given.flush()
            return self.put(Path(given.name), inner)

    def start_put(self, given: bytes | os.PathLike[str] | IO[bytes]) -> TableRef:
        return self.put(given, [])

    def finish_put(self, pending: TableRef) -> TableRef:
        return pending

    def writer(self) -> IO[bytes]:
        return tempfile.NamedTemporaryFile(dir=FOLDER)

    def put_object(self, location: str, cleanup: Call) -> TableRef:
        return self._table(*_line(f"object {word(location)}", cleanup))

    def references(self, table: TableRef) -> list[TableRef]:
        return self._numbered(*self._worker.ask(f"references {table.number}"))

    def map(self, table: TableRef) -> memoryview:
        if table.number not in self._mapped:
            _, length, path = self._worker.ask(f"map {table.number}")
            if length == "0":
                return memoryview(b"")
            with open(path, "rb") as file:
                pages = mmap.mmap(file.fileno(), int(length), prot=mmap.PROT_READ)
            self._mapped[table.number] = pages
        return memoryview(self._mapped[table.number])

    def read(self, table: TableRef, start: int, stop: int) -> bytes:
        if not 0 <= start <= stop <= table.nbytes:
            raise ValueError(f"{table} has no bytes from {start} up to {stop}")
        with self._worker.lock:
            self._worker.ask(f"read {table.number} {start} {stop - start}")
            return self._worker.hear_bytes(stop - start)

    def emit(self, value: object) -> None:
        self._say(*_result("emit", value))

    def offer(self, is_max: bool, name: str, value: Any, result: object) -> None:
        score = operator.index(value) if hasattr(value, "__index__") else float(value)
        if math.isnan(score):
            raise ValueError("a bound cannot be NaN")
        if isinstance(score, int) and not -(2**63) <= score < 2**63:
            raise OverflowError(f"{score} does not fit in 64 bits")
        sense = "max" if is_max else "min"
        self._say_now(*_result(f"offer {sense} {_name(name)} {score}", result))

    def best(self, name: str) -> float | None:
        [best] = self._worker.ask(f"best {_name(name)}")
        return None if best == "none" else int(best) if best.lstrip("-").isdigit() else float(best)

    def add(self, name: str, amount: int) -> None:
        self._say(f"add {_name(name)} {_unsigned(amount)}")

    def max(self, name: str, value: int) -> None:
        self._say(f"max {_name(name)} {_unsigned(value)}")

    def kept(self) -> dict[Any, Any]:
        return self._worker.kept

    def is_cancelled(self) -> bool:
        """If it is, the worker ends this process."""
        return False

    def depth(self) -> int:
        return int(self._worker.ask("where")[0])

    def worker(self) -> str:
        return self._worker.ask("where")[1]

    def _say(self, words: str, text: bytes | None = None) -> None:
        """It leaves with the next question, or at the task's end."""
        with self._worker.lock:
            self._worker.say(words, text)

    def _say_now(self, words: str, text: bytes) -> None:
        self._say(words, text)
        self._worker._to.flush()

    def _table(self, words: str, text: bytes | None = None, data: bytes = b"") -> TableRef:
        return self._numbered(self._worker.ask(words, text, data)[0], "1")[0]

    def _numbered(self, first: str, count: str) -> list[TableRef]:
        return [TableRef(self._worker, int(first) + n) for n in range(int(count))]

    def _gather(self) -> tuple[list[Any], bool]:
        with self._worker.lock:
            count, how = self._worker.ask("results")
            lines = [self._worker.hear().partition(b" : ") for _ in range(int(count))]
        results = []
        for words, _, text in lines:
            tables: Any = self._numbered(*words.decode().split()[1:])
            results.append(_pickling.from_json(json.loads(text), tables))
        return results, how == "cancelled"


def _line(start: str, call: Call, option: str = "") -> tuple[str, bytes]:
    (name, _), arguments, tables, priority, _ = call
    words = f"{start} {word(name)} {_tables(tables)} priority={float(priority)} {option}"
    return words, _pickling.to_line(arguments)


def _place(call: Call) -> str:
    return "" if call[4] is None else f"key={call[4]}"


def _result(start: str, value: object) -> tuple[str, bytes]:
    plain, tables = _pickling.to_json(value)
    return f"{start} {_tables(tables)}", json.dumps(plain).encode()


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
