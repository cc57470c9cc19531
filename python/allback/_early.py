"""Tells whether a module that was imported before `allback` may have been edited since.

Python keeps neither a module's text nor the time of its import, so `_allback_early` notes the first.
Of a module that it has not seen, a file that has changed since the process began is in doubt.
"""

import os
import sys
import time
import traceback
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from types import ModuleType

# Among a process's flags: it was forked, and runs its parent's program.
FORKED = 0x40


def is_in_doubt(module: ModuleType, file: str, text: bytes) -> bool:
    """Whether `module` may have been loaded from something else than `text`, which is in its `file`."""
    witness = sys.modules.get("_allback_early")
    if witness and (has_read := witness.has_read(vars(module).get("__loader__"), text)) is not None:
        return not has_read
    # A time that is yet to come is from another machine's clock, and says nothing.
    if not _began_at() < os.stat(file).st_ctime_ns <= time.time_ns():
        return False
    if file.endswith(".so"):
        # The name of a file that has been replaced is followed by "(deleted)".
        name = b" %b\n" % os.fsencode(os.path.realpath(file))
        return name not in Path("/proc/self/maps").read_bytes()
    # A script that is still running has its code.
    with suppress(SyntaxError, ValueError, RecursionError):
        for top in sys._current_frames().values():
            for frame, _ in traceback.walk_stack(top):
                if (frame.f_code.co_name, frame.f_code.co_filename) == ("<module>", file):
                    return frame.f_code != compile(text, file, "exec", dont_inherit=True)
    return True


def has_replaced(folder: Path, libraries: Iterable[str]) -> bool:
    """Whether this process has loaded one of them from a file that is no longer there."""
    maps = Path("/proc/self/maps").read_bytes()
    files = (os.fsencode((folder / it).resolve()) for it in libraries)
    return any(b" %b (deleted)\n" % it in maps for it in files)


def _began_at() -> int:
    """A time just after the start of this process, or of the one whose modules it has inherited."""
    age, pid = time.thread_time_ns(), "self"
    with suppress(OSError):
        while True:
            fields = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()
            # The start is rounded down to a tick.
            began = (int(fields[19]) + 1) * 10**9 // os.sysconf("SC_CLK_TCK")
            age = max(age, time.clock_gettime_ns(time.CLOCK_BOOTTIME) - began)
            if not int(fields[6]) & FORKED or fields[1] == b"1":
                break
            pid = fields[1].decode()
    return time.time_ns() - age
