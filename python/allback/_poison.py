"""Poison: what a job has in place of a value that it cannot be given. Any use fails the task."""

import ctypes
import dis
import functools
import gc
import json
import mmap
import sys
from collections.abc import Callable, Collection
from types import FrameType
from typing import Any, NoReturn

from .errors import AllbackError

_METHODS = """getattribute setattr delattr dir get iter next reversed len bool hash eq ne lt le gt ge
    repr str bytes format index int float complex round trunc floor ceil abs neg pos invert enter exit
    aenter aexit await aiter anext contains getitem setitem delitem fspath buffer instancecheck
    subclasscheck"""
_OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
LOOP = "Or go through the names, and look up only those that you need"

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


def poison(why: str, is_callable: bool = True) -> Any:
    return Kind(why, (_Poison,), {"__call__": _touch} if is_callable else {})()


class Name(str):
    """The key of a poison. Python calls no code of a value for `is` or `type`, but must compare its name to find it."""

    space: dict[str, Any]
    # The instructions that get nothing of its value.
    harmless: tuple[str, ...] = "STORE", "DELETE", "COMPARE", "CONTAINS", "MAP_", "SET_ADD"

    def __hash__(self) -> int:
        """A loop over the keys looks up this very object, which is not compared."""
        self._check(sys._getframe(1))
        return str.__hash__(self)

    def __eq__(self, other: object) -> bool:
        if is_equal := str.__eq__(self, other) is True:
            self._check(sys._getframe(1))
        return is_equal

    def _check(self, frame: FrameType) -> None:
        step = dis.opname[frame.f_code.co_code[frame.f_lasti]]
        is_harmless = step.startswith(self.harmless) or _is_own(frame)
        if not is_harmless and type(type(value := self.space.get(self))) is Kind:
            _touch(value)

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return str, (str(self),)


class _NameInClass(Name):
    """An instance may hide it. If none does, the poison is asked as a descriptor."""

    harmless = *Name.harmless, "LOAD_ATTR", "LOAD_METHOD"


# All that are guarded.
_names: set[str] = set()


def guard(space: dict[str, Any], names: Collection[str], kind: type[Name] = Name) -> None:
    """Has a task fail that looks up one of these names, until it has given that a value."""
    _names.update(map(str, names))
    for name in [*space] if names else ():
        # Each is put in anew, to keep their order.
        key = name
        if name in names:
            key = kind(name)
            key.space = space
        space[key] = space.pop(name)


def guard_class(cls: type, name: str) -> None:
    """Its `vars` do not ask a descriptor."""
    guard(_space_of(cls), [name], _NameInClass)


def guard_loops() -> None:
    """Has a task fail that takes the values of a dictionary with a guarded poison, or of a copy of that.

    A loop looks up no name. To give only those dictionaries another class would show in their `type`.
    """

    def guarded(usual: Callable[[Any], object]) -> Callable[[Any], object]:
        @functools.wraps(usual)
        def method(self: dict[Any, Any], /) -> object:
            for name in filter(dict.keys(self).__contains__, _names):
                it = dict.get(self, name)
                if type(type(it)) is Kind and not _is_own(sys._getframe(1)):
                    fail(f"a loop would meet a value that is missing: {type(it)!r}. {LOOP}")
            return usual(self)

        return method

    for name in ("values", "items", "popitem") if _names else ():
        _space_of(dict)[name] = guarded(getattr(dict, name))
        ctypes.pythonapi.PyType_Modified(ctypes.py_object(dict))


def guard_json() -> None:
    """Its compiled encoder asks a value only for its type, and would leave poison to the task's `default`."""
    usual = json.encoder.c_make_encoder  # type: ignore[attr-defined]
    json.encoder.c_make_encoder = lambda seen, default, *rest: usual(  # type: ignore[attr-defined]
        seen, lambda it: _touch(it) if type(type(it)) is Kind else default(it), *rest
    )


def _space_of(cls: type) -> Any:
    return gc.get_referents(vars(cls))[0]


def _is_own(frame: FrameType) -> bool:
    return frame.f_globals.get("__package__") == __package__
