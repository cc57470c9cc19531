"""The variables of the environment that a client has changed in ways that `_settings` does not see.

They may be secrets, as from a file `.env`, so only digests travel. A task fails if it reads one that differs.
"""

import hashlib
import os
import sys
from pathlib import Path
from typing import Any

from . import _modules, _poison

# A module says so in its `__stays_behind__` to have its tasks read the worker's.
NAME = "os.environ"


def changes(imports: _modules.Imports, words: set[str]) -> dict[str, bytes]:
    """In a client: a digest of each that it has changed since its start, and that the job's code names."""
    if any(NAME in names for names in imports.stays_behind.values()):
        return {}
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    first = dict(it.partition("=")[::2] for it in entries if it)
    named = words & {*first, *os.environ}
    return {name: _digest(name) for name in named if first.get(name) != os.environ.get(name)}


def guard(clients: dict[str, bytes], before_imports: dict[str, str]) -> None:
    """In a job's process, after its imports. What those have set is right, though a path in it differs."""
    differing = {
        name: os.environ.get(name)
        for name, digest in clients.items()
        if digest != _digest(name) and os.environ.get(name) == before_imports.get(name)
    }

    class Guarded(os._Environ):  # type: ignore[type-arg]
        def __getitem__(self, name: str) -> Any:
            is_unset = name in differing and self._data.get(os.fsencode(name)) == values[name]  # type: ignore[attr-defined]
            caller = is_unset and _modules.users_caller(sys._getframe(1))
            # One that copies the whole environment does not name it.
            if caller and name in caller.f_code.co_consts:
                _poison.fail(
                    f"the client has changed `os.environ[{name!r}]`, and this worker's differs. "
                    f"Pass it as an argument, or say `__stays_behind__ = {[NAME]}`"
                )
            return super().__getitem__(name)

    values = {name: it and os.fsencode(it) for name, it in differing.items()}
    if differing:
        os.environ.__class__ = Guarded


def _digest(name: str) -> bytes:
    """It is too short to tell a password from the many others that have it."""
    return hashlib.sha256(ascii([name, os.environ.get(name)]).encode()).digest()[:4]
