"""In a job's process: the read-only copy of the user's files.

The worker has left a socket for each file that has stayed behind, and has made each folder that has stayed
behind unreadable. A task must not take those for missing or empty, as `glob` and `exists` would.
"""

import ctypes
import errno
import functools
import logging
import os
import stat
import sys
from typing import Any

from . import _poison

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAPABILITY_VERSION = 24, 1, 0x20080522
READ_ONLY = "a job's files are read-only, so write to an absolute path or a temporary folder"


def hold_root_to_modes() -> None:
    """Gives up the right to write to read-only files, for this process and all that it starts."""
    libc = ctypes.CDLL(None)
    libc.prctl(PR_CAPBSET_DROP, *map(ctypes.c_ulong, (CAP_DAC_OVERRIDE, 0, 0, 0)))
    header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    if libc.capget(header, sets) == 0:
        sets[:3] = [it & ~(1 << CAP_DAC_OVERRIDE) for it in sets[:3]]
        libc.capset(header, sets)


def guard(copy: str) -> None:
    """Has a task fail that looks for what has stayed behind."""

    def inside(path: Any) -> str | None:
        try:
            whole = os.path.abspath(os.fsdecode(path))
        except (TypeError, OSError):
            return None
        return whole if whole.startswith(f"{copy}/") else None

    def check(path: str) -> None:
        # Python and its tools look for hidden files and bytecode everywhere.
        name = path.removeprefix(copy)
        if _has_stayed_behind(path) and "/." not in name and "/__pycache__" not in name:
            _poison.fail(
                f"{name} has not travelled with the job. Name it in `Client(data=[...])`, give "
                "`--program` its folder, or use an absolute path that the workers have"
            )

    def audit(event: str, args: tuple[Any, ...]) -> None:
        if event in ("open", "os.listdir", "os.scandir") and (path := inside(args[0])):
            # `os.open`, which gives no mode, may mean a path from another folder.
            if event == "open" and args[1] and args[2] & (os.O_WRONLY | os.O_RDWR):
                raise PermissionError(errno.EACCES, READ_ONLY, args[0])
            check(path)

    # Python has no audit event for this one.
    usual_stat = os.stat

    @functools.wraps(usual_stat)
    def checked_stat(path: Any, **options: Any) -> os.stat_result:
        whole = inside(path) if options.get("dir_fd") is None else None
        # That a folder exists is true even if it has stayed behind.
        if whole and not os.path.lexists(f"{whole}/"):
            check(whole)
        return usual_stat(path, **options)

    usual_open = logging.FileHandler._open

    def open_log(handler: logging.FileHandler) -> Any:
        """A log beside the code goes to the job's own."""
        if inside(handler.baseFilename):
            return open(2, "w", errors="backslashreplace", closefd=False)
        return usual_open(handler)

    sys.addaudithook(audit)
    os.stat = checked_stat
    for functions in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
        functions.add(checked_stat)
    logging.FileHandler._open = open_log  # type: ignore[method-assign, assignment]


def _has_stayed_behind(path: str) -> bool:
    while not os.path.lexists(path):
        path = os.path.dirname(path)
    return not os.lstat(path).st_mode & stat.S_IRUSR
