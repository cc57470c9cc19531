"""Tells whether a module that was imported before `allback` may have been edited since.

Python keeps neither a module's text nor the time of its import. So a file that has changed since
the process began is in doubt, unless its module is still running, and so still has its code.
"""

import os
import sys
import time
import traceback
from contextlib import suppress
from pathlib import Path

# Among a process's flags: it was forked, and runs its parent's program.
FORKED = 0x40


def is_in_doubt(file: str, text: bytes) -> bool:
    """Whether the module of `file` may have been loaded from something else than `text`."""
    # A time that is yet to come is from another machine's clock, and says nothing.
    if not _began_at() < os.stat(file).st_ctime_ns <= time.time_ns():
        return False
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if (frame.f_code.co_name, frame.f_code.co_filename) == ("<module>", file):
            with suppress(SyntaxError, ValueError):
                return frame.f_code != compile(text, file, "exec", dont_inherit=True)
    return True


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
