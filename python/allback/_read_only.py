"""Python's own calls cannot write in a job's copy, so a library that tries to keep a cache there does without.

This is a courtesy. What gets past it, as a child process does, is noticed by the worker's watch, and fails the task.
"""

import errno
import functools
import os
from typing import Any

from . import _native

WHY = "a job's files are read-only, so write to an absolute path or a temporary folder"
WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
# For each audit event: where its arguments have each path that it changes, and the folder that this starts from.
CHANGES: dict[str, list[tuple[int, int | None]]] = {
    "open": [(0, None)],
    "os.link": [(1, 3)],
    "os.mkdir": [(0, 2)],
    "os.remove": [(0, 1)],
    "os.rename": [(0, 2), (1, 3)],
    "os.rmdir": [(0, 1)],
    "os.symlink": [(1, 2)],
    "os.truncate": [(0, None)],
}
# These fail by themselves unless their path's existence is this, and callers tell that error from a refusal.
NEEDS = {"os.mkdir": False, "os.remove": True, "os.rmdir": True}


def refuse_writes(copy: str) -> None:
    def is_inside(path: Any, folder: int | None) -> bool:
        return not isinstance(path, int) and f"{_absolute(path, folder)}/".startswith(f"{copy}/")

    def audit(event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and not _is_known_to_write(*args):
            return
        for at, folder_at in CHANGES[event]:
            path, folder = args[at], folder_at and args[folder_at]
            if is_inside(path, folder) and (
                event not in NEEDS or NEEDS[event] == os.path.lexists(_absolute(path, folder))
            ):
                raise PermissionError(errno.EACCES, WHY, path)

    usual_access = os.access

    @functools.wraps(usual_access)
    def access(path: Any, mode: int, **options: Any) -> bool:
        is_refused = mode & os.W_OK and is_inside(path, options.get("dir_fd"))
        return usual_access(path, mode, **options) and not is_refused

    for functions in os.supports_dir_fd, os.supports_effective_ids, os.supports_follow_symlinks:
        functions.add(access)
    os.access = access
    _native.audit([*CHANGES], audit)


def _is_known_to_write(path: Any, mode: str | None, flags: int) -> bool:
    # The event of `os.open` has no mode, and does not say which folder a relative path starts from.
    return bool(flags & WRITING) and (mode is not None or os.path.isabs(path))


def _absolute(path: Any, folder: int | None) -> str:
    start = "" if folder is None or folder < 0 else os.readlink(f"/proc/self/fd/{folder}")
    return os.path.abspath(os.path.join(start, os.fsdecode(path)))
