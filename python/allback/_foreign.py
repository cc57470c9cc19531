"""Tasks of other programs, which this one knows only by name."""

from __future__ import annotations

import json
import os
from typing import Any, NoReturn

from ._native import TableRef
from ._task import Call, Options, Task

# Tells the worker that a task is no part of this job's program.
FOREIGN = "\0foreign "
# The shape under which every type reads JSON.
ANY_SHAPE = "\0JSON"


def json_task(name: str) -> Task[...]:
    """The task of this name that workers have: one in Rust, or one that they import with `--python`.

    It takes keywords, which become an object, or else one value. Either travels as JSON, and the
    task fails if its type does not fit that. For a Rust task it may have tables in it.
    """
    return Foreign(name, ANY_SHAPE)


def prover_task(name: str, version: int | str = "") -> Task[...]:
    """The task of a prover that greets with this name and version. It waits for such a prover.

    It takes its line of arguments, as a string or as bytes, and then its tables.
    """
    return Foreign(name, str(version))


class Foreign(Task[...]):
    """It can be spawned and submitted like any task, but has no code here."""

    def __init__(self, name: str, shape: str) -> None:
        super().__init__(_elsewhere, name, shape)

    def __reduce__(self) -> tuple[Any, ...]:
        return _make, (self.name, self.version, self._options)

    def _type_now(self) -> tuple[str, str]:
        return self.name, f"{FOREIGN}{self.version}"

    def _encode(self, args: tuple[Any, ...], kwargs: dict[str, Any], proof: bytes) -> Call:
        encode = _as_json if self.version == ANY_SHAPE else _as_line
        return self._type, *encode(args, kwargs), self._options


def _make(name: str, shape: str, options: Options) -> Task[...]:
    return Foreign(name, shape)._with(options)


def _elsewhere(*args: object, **kwargs: object) -> NoReturn:
    raise TypeError("a task of another program cannot be called: spawn it")


def _as_json(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[bytes, list[TableRef]]:
    if len(args) + bool(kwargs) > 1:
        raise TypeError("a task in JSON takes either keywords or one value")
    # It is random, so that no text of the user's is taken for a table.
    mark, tables = os.urandom(16).hex(), list[TableRef]()

    def mention(it: object) -> str:
        if not isinstance(it, TableRef):
            raise TypeError(f"JSON cannot hold a {type(it).__name__}")
        tables.append(it)
        return mark

    text = json.dumps(args[0] if args else kwargs or None, allow_nan=False, default=mention)
    return text.replace(f'"{mark}"', "\0").encode(), tables


def _as_line(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[bytes, list[TableRef]]:
    line, *tables = args or [b""]
    line = line.encode() if isinstance(line, str) else line
    if kwargs or not isinstance(line, bytes) or any(type(it) is not TableRef for it in tables):
        raise TypeError("a prover's task takes a string or bytes, and then tables")
    if b"\n" in line:
        raise ValueError("the arguments of a prover's task must be one line")
    return line, [*args[1:]]
