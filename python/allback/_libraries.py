"""The user's own shared libraries, such as those that a compiled extension links to.

One that an extension finds relative to itself is part of that, in versions and in programs. Which
others are loaded depends on the machine, so a worker watches those that it has.
"""

import ctypes
import filecmp
import os
import re
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .errors import AllbackError

# In a compiled file: a folder in which the linker looks, and a library that it may look for.
ORIGIN = re.compile(rb"\$\{?ORIGIN\}?([\w/.+-]*)")
LIBRARY = re.compile(rb"\0(lib[\w.+-]+\.so[\w.]*)(?=\0)")
# In `/proc/self/maps`: a file with code.
MAPPED = re.compile(rb"^\S+ ..x. .*? (/.*?)(?: \(deleted\))?$", re.MULTILINE)
SYSTEM = tuple(
    f"{top}/{it}/" for top in ("", "/usr", sys.prefix, sys.base_prefix) for it in ("lib", "lib64")
)

# In a worker: those that are in no task's version, each with the file that was loaded, kept
# open, and the stamp with which it was last found to be the same.
watched: dict[Path, tuple[int, tuple[int, ...]]] = {}
_lock = threading.Lock()


class _LinkMap(ctypes.Structure):
    """The linker's record of one loaded file, as `link.h` has it."""

    _fields_ = (
        ("address", ctypes.c_void_p),
        ("name", ctypes.c_char_p),
        ("dynamic", ctypes.c_void_p),
        ("next", ctypes.c_void_p),
    )


def beside(extension: Path, text: bytes, is_own: Callable[[Path], bool]) -> dict[str, bytes]:
    """All that it finds through `$ORIGIN`, however indirectly, by their paths from its folder."""
    found: dict[str, bytes] = {}
    unread = [("", text)]
    while unread:
        origin, text = unread.pop()
        folders = {os.fsdecode(it).lstrip("/") for it in ORIGIN.findall(text)}
        names = {os.fsdecode(it) for it in LIBRARY.findall(text)} if folders else ()
        for name in sorted(os.path.join(origin, it, name) for it in folders for name in names):
            file, name = extension.parent / name, os.path.normpath(name)
            if name not in found and file.is_file() and is_own(file.resolve()):
                found[name] = file.read_bytes()
                unread.append((os.path.dirname(name), found[name]))
    return dict(sorted(found.items()))


def loaded() -> set[Path]:
    """Those in this process that are not the system's or Python's."""
    files = map(os.fsdecode, MAPPED.findall(Path("/proc/self/maps").read_bytes()))
    return {Path(it) for it in files if ".so" in it and not it.startswith(SYSTEM)}


def found_as(files: set[Path]) -> set[Path]:
    """The paths by which the linker came to these. A link on the way may be pointed elsewhere."""
    names = []
    # The handle of the program itself is the first of the records.
    address = ctypes.pythonapi._handle if files else None
    while address:
        entry = _LinkMap.from_address(address)
        names.append(entry.name or b"")
        address = entry.next
    found = {it: it.resolve() for it in (Path(os.fsdecode(it)).absolute() for it in names)}
    return {it for it, file in found.items() if file in files} | (files - {*found.values()})


def watch(path: Path) -> None:
    with suppress(OSError):
        if path not in watched:
            file = os.open(path, os.O_RDONLY)
            watched[path] = file, _stamp(os.fstat(file))


def refuse_rebuilt() -> None:
    """In a worker, before a task: it fails rather than run an old build."""
    for path in list(watched):
        with _lock, suppress(OSError, KeyError):
            file, stamp = watched[path]
            if (now := _stamp(os.stat(path))) == stamp:
                continue
            # The name of a file that has been replaced is followed by "(deleted)" in both.
            name = b" %b\n" % os.readlink(b"/proc/self/fd/%d" % file)
            if name not in Path("/proc/self/maps").read_bytes():
                # It has been unloaded.
                os.close(watched.pop(path)[0])
                if path.resolve() in loaded():
                    watch(path)
                continue
            is_overwritten = os.path.samestat(os.stat(path), os.fstat(file))
            if is_overwritten or not filecmp.cmp(path, f"/proc/self/fd/{file}", shallow=False):
                raise AllbackError(
                    f"{path} has changed since this worker loaded it, and is in no task's version. "
                    "Restart the workers, or send the code along with Client(ship=True)"
                )
            watched[path] = file, now


def _stamp(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns
