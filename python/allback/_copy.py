"""In a job's process: the read-only copy of the user's files.

What has stayed behind has a placeholder there, and the worker fails a task that uses one. See
`crates/prover/src/placeholders.rs`.
"""

import ctypes
import functools
import logging
import os
import re
import stat
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAPABILITY_VERSION = 24, 1, 0x20080522
READ_ONLY = "a job's files are read-only, so write to an absolute path or a temporary folder"

_copy = ""


def hold_root_to_modes() -> None:
    """Gives up the right to write to read-only files, for this process and all that it starts."""
    libc = ctypes.CDLL(None)
    libc.prctl(PR_CAPBSET_DROP, *map(ctypes.c_ulong, (CAP_DAC_OVERRIDE, 0, 0, 0)))
    header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    if libc.capget(header, sets) == 0:
        sets[:3] = [it & ~(1 << CAP_DAC_OVERRIDE) for it in sets[:3]]
        libc.capset(header, sets)


def divert_logs(copy: str) -> None:
    """Has a log beside the code go to the job's own."""
    global _copy
    _copy = copy
    usual_open = logging.FileHandler._open

    def open_log(handler: logging.FileHandler) -> Any:
        if _inside(handler.baseFilename):
            return open(2, "w", errors="backslashreplace", closefd=False)
        return usual_open(handler)

    logging.FileHandler._open = open_log  # type: ignore[method-assign, assignment]


def follow_commands_paths() -> None:
    """Has it count as a use if a command names a placeholder that is a link: `find` would pass over that."""
    start, system = subprocess.Popen.__init__, os.system

    @functools.wraps(start)
    def start_after(self: Any, args: Any, *rest: Any, **options: Any) -> None:
        args = args if isinstance(args, str | bytes | os.PathLike) else [*args]
        _follow(args if isinstance(args, list) else [args], options.get("cwd") or "")
        start(self, args, *rest, **options)

    def system_after(command: Any) -> int:
        _follow([command], "")
        return system(command)

    subprocess.Popen.__init__, os.system = start_after, system_after  # type: ignore[method-assign]


def _follow(arguments: list[Any], folder: Any) -> None:
    for argument in map(os.fsdecode, arguments):
        for word in {argument, *re.split(r"""[\s'"`;|&<>()=]""", argument)}:
            with suppress(OSError, ValueError):
                # A bare word may only happen to be a folder's name. Outside the copy, a look may hang.
                if "/" in word and _inside(path := os.path.join(os.fsdecode(folder), word)):
                    os.stat(path)


def explain(error: BaseException) -> None:
    """Says why, if a task could not write among its files."""
    with suppress(TypeError, OSError):
        if isinstance(error, PermissionError) and _inside(error.filename):
            error.add_note(READ_ONLY)


def files_in(folder: str) -> Iterator[str]:
    """Those that have travelled, at any depth."""
    for entry in [*os.scandir(folder)]:
        if not entry.is_symlink() and not is_absent(entry.path):
            yield from files_in(entry.path) if entry.is_dir() else [entry.path]


def has(copy: str, name: Path) -> bool:
    """Whether that has travelled. It goes from the top down, since a path through a link would be a use."""
    steps = (copy / it for it in [*reversed(name.parents), name])
    return not any(map(os.path.islink, steps)) and not is_absent(copy / name)


def is_absent(path: str | Path) -> bool:
    """Whether there is nothing, or a placeholder. Folders such as /tmp have its bit, but are open to others."""
    try:
        return os.lstat(path).st_mode & (stat.S_ISVTX | 0o077) == stat.S_ISVTX
    except OSError:
        return True


def _inside(path: str) -> bool:
    return bool(_copy) and os.path.abspath(path).startswith(f"{_copy}/")
