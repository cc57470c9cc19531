"""Takes what tasks print to where people look for it."""

from __future__ import annotations

import io
import os
import re
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

# These name the descriptors of a `LocalCluster`'s own program, which its workers inherit.
STDOUT, STDERR = "ALLBACK_PYTHON_STDOUT", "ALLBACK_PYTHON_STDERR"
LONGEST_LINE = 1 << 16
CONTROL = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")

# Each thread's start of a line. Only whole ones are written, so that those of two tasks do not mix.
unfinished: dict[tuple[_Lines, int], bytes] = {}


def printable(text: str) -> str:
    """Spells out what a terminal would obey, as the command line does, but for newlines and tabs."""
    return CONTROL.sub(lambda found: f"\\u{ord(found[0]):04x}", text)


def indented(text: str) -> str:
    """The same for an error or a task's output, of which only the first line may be at the margin."""
    return printable(text).replace("\n  ", "\n").replace("\n", "\n  ")


def capture(log: Callable[[str], None] | None = None) -> None:
    """Replaces `sys.stdout` and `sys.stderr`. Their lines go to `log` as well."""
    stdout, stderr = [1], [2]
    if STDOUT in os.environ:
        # The worker's own log is kept, so it gets a copy.
        stdout, stderr = [int(os.environ[STDOUT]), 2], [int(os.environ[STDERR]), 2]
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(_Lines(to, log), "utf-8", "backslashreplace", write_through=True)
        for to in (stdout, stderr)
    )


def end_lines() -> None:
    """As a task ends."""
    for stream, thread in list(unfinished):
        if thread == threading.get_ident():
            stream.write(b"\n")


class _Lines(io.RawIOBase):
    name = "<output>"

    def __init__(self, descriptors: list[int], log: Callable[[str], None] | None) -> None:
        self._descriptors, self._log = descriptors, log

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptors[0]

    def write(self, data: ReadableBuffer, /) -> int:
        key, new = (self, threading.get_ident()), bytes(data)
        text = unfinished.pop(key, b"") + new
        end = len(text) if len(text) > LONGEST_LINE else max(map(text.rfind, b"\n\r")) + 1
        if rest := text[end:]:
            unfinished[key] = rest
        if lines := text[:end]:
            for descriptor in self._descriptors:
                # A full disk or a closed terminal is no reason for a task to fail.
                with suppress(OSError), open(descriptor, "wb", closefd=False) as file:
                    file.write(lines)
            if self._log:
                self._log(lines.decode(errors="replace"))
        return len(new)
