"""In a job's process: the read-only copy of the user's files.

The worker has left a socket for each file that has stayed behind, and has made each folder that has stayed
behind unreadable. Each of Python's ways to ask about a path is covered here: it gives what it would give in the
client, or fails the task. An `OSError` would not do, since `glob` and `exists` take any for "not there".
"""

import ctypes
import errno
import functools
import logging
import os
import posix
import stat
import sys
import traceback
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any, NoReturn, Self

from . import _poison

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAPABILITY_VERSION = 24, 1, 0x20080522
READ_ONLY = "a job's files are read-only, so write to an absolute path or a temporary folder"

# A folder above the code has this if it has all of its hidden names.
HIDDEN_LISTED = ".allback-hidden-listed"
# A socket has this in its mode if it stands for a regular file.
REGULAR = stat.S_IRGRP
LOADS = frozenset(["subprocess.Popen", "os.exec", "os.posix_spawn", "ctypes.dlopen"])
RESOLVERS = ("posixpath", "realpath"), ("posixpath", "_joinrealpath"), ("pathlib", "resolve")

_copy = ""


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
    global _copy
    _copy = copy
    sys.addaudithook(_audit)
    # Python has no audit events for the first three, nor for what an entry of the last is asked.
    for checked in _stat, _lstat, _access, _scandir:
        _stand_in(checked.__name__[1:], checked)
    usual_open = logging.FileHandler._open

    def open_log(handler: logging.FileHandler) -> Any:
        """A log beside the code goes to the job's own."""
        if _inside(handler.baseFilename):
            return open(2, "w", errors="backslashreplace", closefd=False)
        return usual_open(handler)

    logging.FileHandler._open = open_log  # type: ignore[method-assign, assignment]


def files_in(folder: str) -> Iterator[str]:
    """Those that have travelled, at any depth."""
    for entry in [*posix.scandir(folder)]:
        if _mode(entry.path) & stat.S_IRUSR:
            yield from files_in(entry.path) if entry.is_dir() else [entry.path]


def _stand_in(name: str, checked: Callable[..., Any]) -> None:
    usual = getattr(os, name)
    setattr(os, name, functools.update_wrapper(checked, usual))
    for ability in "fd", "dir_fd", "follow_symlinks", "effective_ids":
        if usual in (functions := getattr(os, f"supports_{ability}")):
            functions.add(checked)
    # In Python 3.13, `Path.glob` goes through a class that has taken these as it was imported.
    globber = getattr(sys.modules.get("glob"), "_StringGlobber", None)
    if getattr(globber, name, None) is usual:
        setattr(globber, name, staticmethod(checked))


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in ("open", "os.listdir", "os.scandir"):
        if path := _inside("." if args[0] is None else args[0]):
            # `os.open`, which gives no mode, may mean a path from another folder.
            if event == "open" and args[1] and args[2] & (os.O_WRONLY | os.O_RDWR):
                raise PermissionError(errno.EACCES, READ_ONLY, args[0])
            _check(path)
    # A program without a slash in its name, or with a folder of its own, is looked for elsewhere.
    elif event in LOADS and "/" in str(args[0]) and not (event == "subprocess.Popen" and args[2]):
        _check(_inside(args[0]))


def _stat(path: Any, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> os.stat_result:
    try:
        found = posix.stat(path, dir_fd=dir_fd, follow_symlinks=follow_symlinks)
    except FileNotFoundError:
        if not _is_resolving():
            _check(_inside(path, dir_fd))
        raise
    if not stat.S_ISSOCK(found.st_mode) or not (whole := _inside(path, dir_fd)):
        return found
    if not found.st_mode & REGULAR:
        _fail(whole)
    mode = stat.S_IFREG | stat.S_IRUSR | found.st_mode & stat.S_IXUSR
    return os.stat_result((mode, *found[1:6], *[_poison.poison(_why(whole))] * 10))


def _lstat(path: Any, *, dir_fd: int | None = None) -> os.stat_result:
    return _stat(path, dir_fd=dir_fd, follow_symlinks=False)


def _access(path: Any, mode: int, *, dir_fd: int | None = None, **options: bool) -> bool:
    whole = _inside(path, dir_fd)
    if whole and (mode & os.R_OK or not _mode(whole) & (REGULAR | stat.S_IXUSR)):
        _check(whole)
    return posix.access(path, mode, dir_fd=dir_fd, **options)


def _scandir(path: Any = None) -> Any:
    entries, folder = posix.scandir(path), _inside("." if path is None else path)
    return _Entries(entries, folder) if folder else entries


class _Entries:
    """What `os.scandir` gives for a folder of the copy."""

    def __init__(self, entries: Any, folder: str) -> None:
        self._entries, self._folder, self.close = entries, folder, entries.close

    def __iter__(self) -> Self:
        return self

    __enter__ = __iter__

    def __next__(self) -> Any:
        entry = next(self._entries)
        return entry if entry.is_file() or entry.is_dir() else _Entry(entry, self._folder)

    def __exit__(self, *exception: object) -> None:
        self.close()


class _Entry:
    """That of a file which has stayed behind."""

    def __init__(self, entry: os.DirEntry[Any], folder: str) -> None:
        self._entry, self._whole = entry, f"{folder}/{os.fsdecode(entry.name)}"

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)

    def __fspath__(self) -> Any:
        return self._entry.path

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return stat.S_ISREG(self.stat().st_mode)

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return _stat(self._whole)


def _is_resolving() -> bool:
    """Whether `stat` was asked only for links. Modules resolve the paths of files that no task needs."""
    callers = (it for it, _ in islice(traceback.walk_stack(sys._getframe(2)), 2))
    return any((it.f_globals.get("__name__"), it.f_code.co_name) in RESOLVERS for it in callers)


def _inside(path: Any, dir_fd: int | None = None) -> str | None:
    """The whole path, if it leads into the copy. It may be given as a descriptor."""
    try:
        if isinstance(path, int):
            path, dir_fd = "", path
        start = "" if dir_fd is None else os.readlink(f"/proc/self/fd/{dir_fd}")
        if start and not os.path.isabs(start):
            # It is a pipe or the like.
            return None
        whole = os.path.abspath(os.path.join(start, os.fsdecode(path)))
    except (TypeError, OSError):
        return None
    return whole if f"{whole}/".startswith(f"{_copy}/") else None


def _check(path: str | None) -> None:
    """Fails unless it has travelled, or is known not to exist."""
    if not path or "/__pycache__" in path:
        return
    nearest, missing = path, ""
    while not (mode := _mode(nearest)):
        nearest, missing = os.path.split(nearest)
    is_listed = missing.startswith(".") and _mode(f"{nearest}/{HIDDEN_LISTED}")
    if not (mode & stat.S_IRUSR or is_listed):
        _fail(path)


def _mode(path: str) -> int:
    try:
        return posix.lstat(path).st_mode
    except (OSError, ValueError):
        return 0


def _why(path: str) -> str:
    return (
        (
            f"{path.removeprefix(_copy)} has not travelled with the job. Name it in `Client(data=[...])`, "
            "give `--program` its folder, use an absolute path that the workers have, or do not look there"
        )
        .encode(errors="backslashreplace")
        .decode()
    )


def _fail(path: str) -> NoReturn:
    _poison.fail(_why(path))
