"""Takes what tasks print to where people look for it."""

from __future__ import annotations

import io
import os
import select
import stat
import sys
import threading
from contextlib import suppress
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# These name the descriptors of a `LocalCluster`'s own program, which its workers inherit.
STDOUT, STDERR = "ALLBACK_PYTHON_STDOUT", "ALLBACK_PYTHON_STDERR"
LONGEST_LINE = 1 << 16
# How long a line waits for whoever reads a `LocalCluster`'s output.
PATIENCE_MS = 1000

# Each thread's start of a line. Only whole ones are written, so that those of two tasks do not mix.
unfinished: dict[tuple[_Lines, int], bytes] = {}


def capture() -> None:
    """Replaces `sys.stdout` and `sys.stderr`."""
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(
            _Lines(own, os.getenv(name)), "utf-8", "backslashreplace", write_through=True
        )
        for own, name in [(1, STDOUT), (2, STDERR)]
    )


def end_lines() -> None:
    """As a task ends."""
    for stream, thread in list(unfinished):
        if thread == threading.get_ident():
            stream.write(b"\n")


class _Screen:
    """Where a `LocalCluster`'s program prints. While nobody reads that, lines go only to the logs."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = self._own = descriptor
        self._patience_ms = PATIENCE_MS
        with suppress(OSError):
            if stat.S_ISFIFO(os.fstat(descriptor).st_mode) or os.isatty(descriptor):
                # Another task may take the room first. It is opened anew, since the program's must block.
                flags = os.O_WRONLY | os.O_NONBLOCK | os.O_NOCTTY
                self._own = os.open(f"/proc/self/fd/{descriptor}", flags)

    def show(self, lines: bytes) -> None:
        room, rest = select.poll(), memoryview(lines)
        room.register(self._own, select.POLLOUT)
        while rest and room.poll(self._patience_ms):
            with suppress(BlockingIOError):
                rest = rest[os.write(self._own, rest[: select.PIPE_BUF]) :]
        self._patience_ms = 0 if rest else PATIENCE_MS


class _Lines(io.RawIOBase):
    name = "<output>"

    def __init__(self, descriptor: int, screen: str | None) -> None:
        self._descriptor, self._screen = descriptor, _Screen(int(screen)) if screen else None

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._screen.descriptor if self._screen else self._descriptor

    def write(self, data: ReadableBuffer, /) -> int:
        key, new = (self, threading.get_ident()), bytes(data)
        text = unfinished.pop(key, b"") + new
        end = len(text) if len(text) > LONGEST_LINE else max(map(text.rfind, b"\n\r")) + 1
        if rest := text[end:]:
            unfinished[key] = rest
        if lines := text[:end]:
            # A full disk or a closed terminal is no reason for a task to fail.
            with suppress(OSError), open(self._descriptor, "wb", closefd=False) as log:
                log.write(lines)
            if self._screen:
                with suppress(OSError):
                    self._screen.show(lines)
        return len(new)
