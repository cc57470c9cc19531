"""Poison: what a job has in place of a value that it cannot be given. Any use fails the task."""

import mmap
from typing import Any, NoReturn

from .errors import AllbackError

_METHODS = """getattribute setattr delattr dir call iter next reversed len bool hash eq ne lt le gt ge
    repr str bytes format index int float complex round trunc floor ceil abs neg pos invert enter exit
    aenter aexit await aiter anext contains getitem setitem delitem fspath buffer instancecheck
    subclasscheck"""
_OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"

# Why the running task must fail. It is shared memory, so that a forked child's use counts too.
note = mmap.mmap(-1, 2048)


def part_from_parent() -> None:
    """In a job's new process. With its parent's note, it would fail the tasks of its siblings."""
    global note
    note = mmap.mmap(-1, len(note))


def fail(why: str) -> NoReturn:
    """Raises, and has the task fail even if it catches that."""
    text = why.encode(errors="backslashreplace")[: len(note) - 1] + b"\0"
    note[: len(text)] = text
    raise AllbackError(why)


def reason() -> str:
    """Why `fail` was called, if it was. That stands until the run has failed."""
    return note[: note.find(b"\0", 0)].decode(errors="replace")


def check() -> None:
    if note[0]:
        raise AllbackError(reason())


class Kind(type):
    """The class of one poison. Python names that where C code refuses the poison without using it."""

    def __getattribute__(cls, name: str) -> Any:
        if name in ("__name__", "__qualname__"):
            fail(super().__getattribute__("__name__"))
        return super().__getattribute__(name)

    def __repr__(cls) -> str:
        return cls.__name__


def _touch(poison: object, *args: object, **kwargs: object) -> str:
    return type(poison).__name__


_NAMES = [*_METHODS.split(), *(side + it for it in _OPERATORS.split() for side in ("", "r"))]
_Poison = type("Poison", (), {f"__{name}__": _touch for name in _NAMES})


def poison(why: str) -> Any:
    return Kind(why, (_Poison,), {})()
