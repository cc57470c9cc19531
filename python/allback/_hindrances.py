"""Follows each `TablesFull` and `Unreachable` of a run from where it is raised.

A task need not catch these. So its run must not count if one has ended a thread or a coroutine, and got no further.
There are too many places where an error can end to watch them all, but its traceback shows how far it has come.
"""

import dis
import inspect
import sys
import traceback
import weakref
from contextlib import suppress
from types import FrameType, TracebackType

from . import _poison, errors
from ._packages import is_installed

# A frame that has passed an error on stands where it got that, or at one of these.
RERAISES = "RERAISE", "END_ASYNC_FOR", "CLEANUP_THROW"

# Those of this run, by their `id`. To hold one would keep its frames, and so the tables that they have mapped.
raised: dict[int, weakref.ref[BaseException]] = {}


def follow() -> None:
    """In a process that runs tasks."""
    errors._Hindrance._watchers = _note, _judge_and_forget


def judge() -> None:
    """Before anything of the run counts: has it fail if one that still exists has not been caught."""
    for reference in raised.copy().values():
        if (error := reference()) is not None:
            _judge(error)


def _note(error: BaseException) -> None:
    raised[id(error)] = weakref.ref(error)


def _judge_and_forget(error: BaseException) -> None:
    if raised.pop(id(error), None):
        _judge(error)


def _judge(error: BaseException) -> None:
    if error.__traceback__ and not _was_caught(error.__traceback__):
        with suppress(errors.AllbackError):
            _poison.fail(f"one of the task's threads or coroutines was stopped: {error}")


def _was_caught(last: TracebackType) -> bool:
    """By the last frame that it has reached. Python's own library only stores or prints it."""
    frame, code = last.tb_frame, last.tb_frame.f_code
    package = str(frame.f_globals.get("__name__")).partition(".")[0]
    if package in sys.stdlib_module_names and is_installed(code.co_filename):
        return False
    # Otherwise it would have reached the frame's caller. But a coroutine's is compiled, and so may a thread's be.
    has_caller = frame.f_back or code.co_flags & inspect.CO_GENERATOR
    if (has_caller and not code.co_flags & inspect.CO_COROUTINE) or _is_running(frame):
        return True
    operation, argument = code.co_code[frame.f_lasti : frame.f_lasti + 2]
    is_bare_raise = (dis.opname[operation], argument) == ("RAISE_VARARGS", 0)
    return not (
        frame.f_lasti == last.tb_lasti or is_bare_raise or dis.opname[operation] in RERAISES
    )


def _is_running(frame: FrameType) -> bool:
    return any(
        it is frame for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top)
    )
