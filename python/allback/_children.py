"""Tells a worker whether an interpreter that a task has started has read an edit of one of its files.

Such a child imports from the disk. So the worker shares a table of its files' hashes, in which
`_allback_early` marks each that the child has found otherwise. The child itself is left alone, since
its task might take its failure for an answer.
"""

import functools
import mmap
import os
import threading
from _imp import source_hash
from contextlib import suppress
from pathlib import Path

from . import _sources
from .errors import AllbackError

# The variable that has the table's path, and the table's name. `_allback_early` knows both.
VARIABLE, NAME = "ALLBACK_PYTHON_HASHES", "allback-hashes"
UNMARKED, MARK = b"01"

# Its first byte is marked if any file is. Each file has a zero, its real path, a zero, a mark and a hash.
table: mmap.mmap | bytes = b"0"
# Where each file's mark is.
_marks: dict[Path, int] = {}
# In a shipped program that runs in its worker's folder: the worker's files, with the texts that have travelled.
_originals: list[_sources.Source] = []
# No slot may look at a mark that another is about to put back.
_looking = threading.Lock()


def share(texts: dict[Path, bytes]) -> None:
    global table
    data, by_real_path = bytearray(table), dict[str, int]()
    for path, text in texts.items():
        if (real := os.path.realpath(path)) not in by_real_path:
            data += b"\0%b\0" % os.fsencode(real)
            by_real_path[real] = len(data)
            data += b"0" + source_hash(0, text).hex().encode()
        _marks[path] = by_real_path[real]
    descriptor = os.memfd_create(NAME)
    with open(descriptor, "wb", closefd=False) as file:
        file.write(data)
    table = mmap.mmap(descriptor, 0)
    # `subprocess` closes descriptors.
    os.environ[VARIABLE] = f"/proc/{os.getpid()}/fd/{descriptor}"


def leave_workers() -> bytes:
    """In a shipped program, whose files are not the worker's. It returns that one's table."""
    with suppress(KeyError, OSError):
        return Path(os.environ.pop(VARIABLE)).read_bytes()
    return b""


def has(table: bytes, path: Path, text: bytes) -> bool:
    """Whether the worker of that table has loaded this text from there, whatever the file has now."""
    after = table.partition(b"\0%b\0" % os.fsencode(os.path.realpath(path)))[2]
    return after[1:].startswith(source_hash(0, text).hex().encode())


def share_originals(sources: list[_sources.Source]) -> None:
    _originals.extend(sources)
    share({it.path: it.text for it in sources})
    _sources.watch_writes_for_children(sources)


def refuse_edited(module: str, began_ns: int) -> None:
    """After a task of that module. A mark stays, since the child may serve later tasks too."""
    for source in _originals or _sources_of(module):
        with _looking:
            is_marked = source.path in _marks and _keeps_mark(source)
        if is_marked and _sources.is_edited(source, began_ns):
            raise AllbackError(
                f"{source.path} has changed since this worker started, and a Python that a task has "
                "started has read the new text. Restart the workers, or use Client(ship=True)"
            )


def _keeps_mark(source: _sources.Source) -> bool:
    """One for an edit of comments is taken off, or a later edit would seem to have been read."""
    at = _marks[source.path]
    if table[at] == MARK and isinstance(table, mmap.mmap):
        with suppress(OSError):
            text = source.path.read_bytes()
            if text != source.text and _is_same_code(text, source.text):
                table[at], is_stable = UNMARKED, False
                # A child may have marked another edit meanwhile.
                with suppress(OSError):
                    is_stable = source.path.read_bytes() == text
                if not is_stable:
                    table[at] = MARK
    return table[at] == MARK


@functools.lru_cache(64)
def _is_same_code(one: bytes, other: bytes) -> bool:
    return _sources._is_same_code(one, other)


@functools.cache
def _sources_of(module: str) -> list[_sources.Source]:
    """Without guesses: a file that only lies beside it may be one that a task's child generates."""
    return _sources.closure([module], with_guesses=False)
