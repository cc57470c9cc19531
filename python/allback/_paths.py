"""The client's absolute paths to files that travel. On a worker they lead to the originals, or to nothing."""

from __future__ import annotations

import functools
import os
from collections.abc import Iterable
from pathlib import Path, PosixPath

from . import _copy
from .errors import AllbackError


def absolute(it: object) -> str | None:
    """Its text, if it is a `Path` or a text that may be an absolute path."""
    text = str(it) if type(it) is PosixPath else it
    is_path = type(text) is str and text[:1] == "/" and 1 < len(text) < 4096 and "\0" not in text
    return text if is_path and type(text) is str else None


@functools.cache
def is_only_in_copy(copy: str, path: str) -> bool:
    """In a job's process: whether it has travelled, and this machine lacks the original."""
    name = Path(os.path.normpath(path).lstrip("/"))
    return bool(name.parts) and _copy.has(copy, name) and not os.path.lexists(path)


def check_arguments(copy: str, paths: Iterable[str]) -> None:
    """Tasks pass these on in any form, so they cannot be led into the copy. A `glob` would find nothing there."""
    for path in (it for it in paths if is_only_in_copy(copy, it)):
        raise AllbackError(
            f"the job's arguments have the path {path}, which this worker lacks. Pass "
            "`os.path.relpath(...)` of it, which leads to the copy that has travelled"
        )
