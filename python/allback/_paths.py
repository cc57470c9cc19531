"""A file that travels has two absolute paths: the client's, and that in the job's copy.

In a job the two are equal as a `Path`. Texts cannot be made so, and so each has one spelling there. A path that
leaves its job, or its program, gets the spelling of whoever reads it. See journal/two-paths-of-a-file.md.
"""

from __future__ import annotations

import functools
import os
import re
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path, PosixPath, PurePath
from typing import Any

from . import _copy
from .errors import AllbackError

# Each copy's path has this.
MARK = b"allback-program-"
# Commit 6b514bc1 and earlier ones had names of six signs.
IN_A_COPY = re.compile(r"(?:(?! /).)*?/allback-program-(?:[0-9a-f]{24}|\w{6})/files(/.*|)")

# The files that name the folder of a `--program`. With the second, an earlier release has put that at the copy's top.
FOLDER, ORIGIN = ".allback-folder", ".allback-origin"

# In a job's process: the paths in the first task's arguments that are spelt otherwise here, and those arguments' size.
_respelt: dict[str, str] = {}
size_to_respell = -1
# In a `Program`: the names in the client's path to its folder, the last first.
of_folder: list[bytes] = []


def absolute(it: object) -> str | None:
    """Its text, if it is a `Path` or a text that may be an absolute path."""
    text = str(it) if type(it) is PosixPath else it
    is_path = type(text) is str and text[:1] == "/" and 1 < len(text) < 4096 and "\0" not in text
    return text if is_path and type(text) is str else None


def folder_of(copy: str) -> str | None:
    """Where in it a program runs that was named by its file or folder."""
    with suppress(OSError):
        return os.fsdecode(Path(copy, FOLDER).read_bytes())
    return "" if os.path.lexists(f"{copy}/{ORIGIN}") else None


def adopt(text: str) -> str:
    """This process's path to the same file, if the text leads into another copy, which may be gone."""
    found = absolute(text) and not _copy.is_inside(text) and IN_A_COPY.fullmatch(text)
    if not found:
        return text
    path = found[1]
    folder = os.path.dirname(path).rstrip("/")
    if not _copy.top or (path and _copy.is_inside(path)):
        return path if os.path.lexists(path) or os.path.lexists(folder) else text
    # A task may have submitted this job, and its copy is then the client's folder.
    if _has_travelled(text):
        return text
    # A project may have been moved before a retry. Unless its folder is known, only the earlier copy has its files.
    is_gone = not os.path.exists(other := text.removesuffix(path))
    old, new = folder_of(other), folder_of(_copy.top)
    if new and old is not None and f"{path}/".startswith(f"{old}/"):
        folder = os.path.dirname(path := new + path.removeprefix(old))
    is_listed = not path or _is_listed(path) or _is_listed(folder)
    return _copy.top + path if _has_travelled(path) or (is_gone and is_listed) else text


def respell(text: str) -> str:
    is_lacking = of_folder and absolute(text) and _has_travelled(text) and not os.path.lexists(text)
    return _copy.top + text if is_lacking else _respelt.get(text) or adopt(text)


def may_need_respelling(data: bytes) -> bool:
    """Whether it may name another copy, or a program's folder as its client does."""
    copies = data.count(MARK) if _copy.top else 0
    if copies and copies != data.count(os.fsencode(_copy.top.split("/")[-2])):
        return True
    return bool(of_folder) and all(it in data for it in of_folder)


class Spelling:
    """How a job's process spells the paths in the client's variables and arguments."""

    def __init__(
        self, given: Collection[str], imported: Collection[str], compared: Collection[str]
    ) -> None:
        """The arguments have those that are `given`. The variables that are sent had those that are `imported` in
        the copy, and tasks may find those that are `compared` there, as texts in other variables.
        """
        self._given, self._imported, self._compared = {*given}, imported, compared
        self.of = functools.cache(self._of)

    def check_text(self, path: str) -> str | None:
        """Why a task must not get this path as a text: it would differ from the text that the task makes for that file."""
        is_project = _has_travelled(path) or _has_travelled(os.path.dirname(path))
        if self.of(path) == path and is_project and _has_content(path):
            return (
                f"the text {path!r}, which is not a task's path to that file in the job's copy. "
                "Make it `pathlib.Path(...)` or `os.path.relpath(...)`"
            )
        return None

    def apply_to_arguments(self, size: int) -> None:
        global size_to_respell
        for path in self._given:
            if self.of(path) != path and size >= 0:
                _respelt[path], size_to_respell = self.of(path), size
            elif (_has_travelled(path) or IN_A_COPY.fullmatch(path)) and not os.path.lexists(path):
                raise AllbackError(
                    f"the job's arguments have the path {path}, which this worker lacks. Pass "
                    "`os.path.relpath(...)` of it, which leads to the copy that has travelled"
                )

    def _of(self, path: str) -> str:
        if path in self._compared:
            return _copy.top + path
        # It may be for output. And tasks pass it on, so it must not depend on what this machine has.
        if path in self._given:
            return adopt(path)
        is_input = path in self._imported and _has_content(path)
        is_lacking = _has_travelled(path) and not os.path.lexists(path)
        return _copy.top + path if is_input or is_lacking else adopt(path)


def make_equal() -> None:
    """Before a client's modules are imported: has a `Path` in the copy compare and hash as the client's does."""
    start, usual_hash = f"{_copy.top}/", PurePath.__hash__

    def clients(it: Any) -> Any:
        is_inside = isinstance(it, PurePath) and str(it).startswith(start)
        return PurePath(str(it)[len(_copy.top) :]) if is_inside else it

    def comparing(usual: Callable[..., Any]) -> Callable[..., Any]:
        return lambda self, other: usual(clients(self), clients(other))

    def relating(usual: Callable[..., Any]) -> Callable[..., Any]:
        def relate(self: PurePath, other: Any, /, *more: Any, **options: Any) -> Any:
            base = PurePath(other, *more)
            if clients(self) is self:
                base = clients(base)
            elif base.root and clients(base) is base and clients(self).is_relative_to(base):
                base = PurePath(f"{_copy.top}{base}")
            return usual(self, base, **options)

        return relate

    def hashed(self: Any) -> Any:
        try:
            return self._hash
        except AttributeError:
            self._hash = usual_hash(clients(self))
            return self._hash

    for name in "__eq__", "__lt__", "__le__", "__gt__", "__ge__", "relative_to", "is_relative_to":
        wrap = comparing if name.startswith("__") else relating
        usual = getattr(PurePath, name)
        setattr(PurePath, name, functools.wraps(usual)(wrap(usual)))
    PurePath.__hash__ = functools.wraps(usual_hash)(hashed)  # type: ignore[method-assign]


def _name(path: str) -> Path:
    return Path(os.path.normpath(path).lstrip("/"))


def _has_travelled(path: str) -> bool:
    return bool(_name(path).parts) and _copy.has(_copy.top, _name(path))


def _is_listed(path: str) -> bool:
    """Whether the copy has it, or a placeholder for it."""
    name = _name(path)
    return bool(name.parts) and (
        _copy.is_past_a_wire(_copy.top, name) or os.path.lexists(_copy.top / name)
    )


def _has_content(path: str) -> bool:
    """What is missing, or an empty folder, can only be for output."""
    with suppress(OSError):
        if _has_travelled(path):
            return bool(os.listdir(_copy.top + path))
    return _is_listed(path)
