"""In a job's process: the read-only copy of the user's files.

What has stayed behind has a placeholder there, and the worker fails a task that uses one or changes a file. See
`crates/prover/src/watch.rs`.
"""

import functools
import logging
import os
import re
import stat
import subprocess
from collections.abc import Callable
from contextlib import suppress
from importlib.machinery import FileFinder, SourceFileLoader
from pathlib import Path
from typing import Any

# The audit events by which Python opens a file or a folder.
OPENINGS = frozenset(["open", "os.listdir", "os.scandir"])
# One of a shell's.
WORD = re.compile(r"""[^\s;|&<>()'"`=]+""")

# Its path, if this process has one.
top = ""


def divert_logs(is_loading: Callable[[], bool]) -> None:
    """Has a log beside the code go to the job's own. Any other that an import opens is the client's, and is not emptied."""
    usual_open, usual_start = logging.FileHandler._open, logging.Handler.__init__

    def spare(handler: logging.Handler) -> None:
        if is_loading() and isinstance(handler, logging.FileHandler) and "mode" in vars(handler):
            handler.mode = handler.mode.replace("w", "a")

    def open_log(handler: logging.FileHandler) -> Any:
        if is_inside(handler.baseFilename):
            return open(2, "w", errors="backslashreplace", closefd=False)
        spare(handler)
        return usual_open(handler)

    # One with `delay` opens its file only after the import.
    @functools.wraps(usual_start)
    def start(handler: logging.Handler, /, *args: Any, **kwargs: Any) -> None:
        spare(handler)
        usual_start(handler, *args, **kwargs)

    logging.Handler.__init__ = start  # type: ignore[method-assign, assignment]
    logging.FileHandler._open = open_log  # type: ignore[method-assign, assignment]


def follow_links_in_commands() -> None:
    """Has it count as a use if a command names a placeholder that is a link. `find` would pass over that unnoticed."""

    def follow(command: Any, folder: Any) -> None:
        parts = command if isinstance(command, list | tuple) else [command]
        with suppress(TypeError, ValueError):
            for part in map(os.fsdecode, parts):
                for word in {part, *WORD.findall(part)}:
                    path = os.path.join(os.fsdecode(folder or ""), word)
                    if "/" in path and is_inside(path):
                        os.path.exists(path)

    usual_start, usual_system = subprocess.Popen.__init__, os.system

    @functools.wraps(usual_start)
    def start(self: Any, args: Any, *rest: Any, **options: Any) -> None:
        follow(args, options.get("cwd"))
        usual_start(self, args, *rest, **options)

    @functools.wraps(usual_system)
    def system(command: Any) -> int:
        follow(command, None)
        return usual_system(command)

    subprocess.Popen.__init__, os.system = start, system  # type: ignore[method-assign]


class Unlisted(FileFinder):
    """For a folder on the path that has stayed behind. To list it may be a use, so that is left until it has the module."""

    def __init__(self, path: str) -> None:
        if not (is_inside(path) and is_absent(path) and os.path.isdir(path)):
            raise ImportError
        super().__init__(path, (SourceFileLoader, [".py"]))

    def find_spec(self, name: str, target: Any = None) -> Any:
        start = os.path.join(self.path, name.rpartition(".")[2])
        return (
            super().find_spec(name) if any(map(os.path.lexists, [start, f"{start}.py"])) else None
        )


def has(copy: str, name: Path) -> bool:
    """Whether that has travelled."""
    return not is_past_a_wire(copy, name) and not is_absent(copy / name)


def is_past_a_wire(copy: str, name: Path) -> bool:
    """It goes from the top down, since a path through such a link would be a use."""
    way = (copy / it for it in [*reversed(name.parents), name])
    # The links that have travelled have the time of their unpacking.
    return any(os.path.islink(it) and os.lstat(it).st_mtime == 0 for it in way)


def is_absent(path: str | Path) -> bool:
    """Whether there is nothing, or a placeholder. Folders such as /tmp have its bit, but are open to others."""
    try:
        return os.lstat(path).st_mode & (stat.S_ISVTX | 0o077) == stat.S_ISVTX
    except OSError:
        return True


def is_inside(path: str) -> bool:
    return bool(top) and os.path.abspath(path).startswith(f"{top}/")
