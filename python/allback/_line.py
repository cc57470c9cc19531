"""A prover's line to its worker.

A signal's handler may raise anywhere in the main thread, as the usual time-out by SIGALRM does, and
the task may catch that. Had it been writing, half a line would be out. Had it been waiting, its
answer would be taken for that of the next question. So during a task another thread does both.
"""

from __future__ import annotations

import os
import threading
import traceback
from collections import deque
from queue import SimpleQueue
from typing import NamedTuple

from .errors import AllbackError

# So many bytes may wait to be sent.
BUFFER_BYTES = 1 << 16


class _Errand(NamedTuple):
    lines: bytes
    data: bytes = b""
    is_question: bool = False
    # Gets the lines of the answer, or none once all before this has been sent.
    outcome: SimpleQueue[list[bytes]] | None = None


class Line:
    def __init__(self, reading: int, writing: int) -> None:
        self._from, self._to = open(reading, "rb"), open(writing, "wb")  # noqa: SIM115
        self._errands: deque[_Errand] = deque()
        self._unsent, self._pid = 0, os.getpid()
        # How each line about the running task begins.
        self.prefix = b""
        self._turn = threading.Lock()
        self._calls: SimpleQueue[None] = SimpleQueue()
        threading.Thread(target=self._serve, name="allback", daemon=True).start()

    def say(self, lines: bytes, *, is_urgent: bool = False) -> None:
        """Unless they are urgent, they may wait for the next question or for the task's end."""
        lines = self.prefix + lines[:-1].replace(b"\n", b"\n" + self.prefix) + b"\n"
        self._unsent += len(lines)
        if is_urgent or self._unsent > BUFFER_BYTES:
            self._wait_for(lines, b"", is_question=False)
        else:
            self._errands.append(_Errand(lines))

    def ask(self, line: bytes, data: bytes) -> list[bytes]:
        """The answer's first line, and the lines or the bytes that follow it."""
        return self._wait_for(self.prefix + line, data, is_question=True)

    def next_task(self) -> bytes:
        """Empty once the worker has gone. What is raised in here ends the process."""
        self._unsent = 0
        self._run_errands()
        return self._from.readline()[:-1]

    def _wait_for(self, lines: bytes, data: bytes, *, is_question: bool) -> list[bytes]:
        if os.getpid() != self._pid:
            raise AllbackError(
                "a forked child cannot ask the worker, even for a table's id or size"
            )
        outcome: SimpleQueue[list[bytes]] = SimpleQueue()
        self._unsent = 0
        self._errands.append(_Errand(lines, data, is_question, outcome))
        self._calls.put(None)
        return outcome.get()

    def _serve(self) -> None:
        try:
            while True:
                self._calls.get()
                self._run_errands()
        except BaseException:  # noqa: BLE001
            traceback.print_exc()
            os._exit(1)

    def _run_errands(self) -> None:
        with self._turn:
            while self._errands:
                lines, data, is_question, outcome = self._errands.popleft()
                self._to.write(lines)
                self._to.write(data)
                # It may be a view of the task's buffer, which cannot be resized until this is gone.
                del data
                if outcome:
                    self._to.flush()
                    outcome.put(self._hear() if is_question else [])
            self._to.flush()

    def _hear(self) -> list[bytes]:
        first = self._from.readline()[:-1]
        match first.split(b" ", 2):
            case [b"bytes", count]:
                data = self._from.read(int(count))
                self._from.readline()
                return [first, data]
            case [b"results", count, _]:
                return [first, *(self._from.readline()[:-1] for _ in range(int(count)))]
            case [b""]:
                raise EOFError("the worker has gone")
        return [first]
