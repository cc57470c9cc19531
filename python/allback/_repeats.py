"""What a repeated `submit` of a shipped task must have alike, besides its arguments and its variables."""

import os
import re
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from . import _assignments, _code, _known, _native
from ._modules import Imports

# A job is also found as these releases have submitted it. Both took no account of data, nor of equal texts.
TODAY, BB87B84A, D30D071B = RELEASES = range(3)
# Code with one of these words may depend on the command line.
READS_ARGUMENTS = frozenset(["argv", "parse_args", "parse_known_args", "parse_intermixed_args"])
# Code with one of these may read a file, and with one of the next, a file that it does not name.
OPENS = frozenset(["open", "FileIO", "read", "read_text", "read_bytes"])
FINDS = re.compile(r"(list|scan|iter)dir|[ir]?glob|f?walk|system|popen|import subprocess")
# A file's time may lag by a tick of the clock.
_BEGAN = time.time() - 0.01


def outside(imports: Imports, words: set[str]) -> list[object]:
    """The command line and the current folder, where they count for a job whose code has these `words`."""
    # A notebook has another command line after each restart.
    is_read = words & READS_ARGUMENTS and "ipykernel" not in sys.modules
    folder = [] if os.getcwd() in imports.path[0][:1] else [{"folder": os.getcwd()}]
    return [*sys.argv[1:] * bool(is_read), *folder]


def data(
    program: _native.Program,
    imports: Imports,
    words: set[str],
    used: set[str],
    texts: Iterable[str],
) -> list[tuple[str, str]]:
    """Each file beside the code that a job may read, with its digest. Its arguments and variables have these `texts`.

    What this process writes to, and what only the client's own code names, is taken for its output.
    """
    finds = any(map(FINDS.fullmatch, words))
    if not (finds or words & OPENS or used - _known.STATELESS - {"time"}):
        return []
    codes = (it for _, text in _assignments.texts(imports) for it in _code.of(text))
    clients = _names(it for code in codes for it in _code.words_of(code))
    jobs, written = _names([*words, *texts]), _written()

    def counts(path: str) -> bool:
        way = Path(os.path.relpath(path)).parts
        # This very run of the client may have made it for the job.
        is_new = finds and os.path.exists(path) and os.path.getmtime(path) > _BEGAN
        is_output = way[-1] in clients and jobs.isdisjoint(way) and not is_new
        return not is_output and path not in written

    return [it for it in program.surroundings() if counts(f"/{it[0]}")]


def _names(texts: Iterable[str]) -> set[str]:
    return {it for text in texts for it in [text, *re.split(r"[/\s'\"=<]", text)]}


def _written() -> set[str]:
    found = set()
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if link.lstat().st_mode & 0o600 == 0o200:
                found.add(os.readlink(link))
    return found
