"""Runs tasks in a process that a worker has started."""

import faulthandler
import gc
import json
import os
import pickle
import posix
import reprlib
import sys
import traceback
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from . import (
    _context,
    _earlier,
    _hindrances,
    _job,
    _modules,
    _native,
    _output,
    _paths,
    _pickling,
    _poison,
    _reading,
    _seeds,
    _threads,
    _unshipped,
)
from ._context import Context
from ._task import TASKS, named
from .errors import AllbackError

# A verdict's reason is cut at 4 KiB, and a traceback's end matters most.
TRACEBACK_BYTES = 3200
ARGUMENTS_CHARACTERS = 300
# The worker has a pickle begin so if the job's earlier program, which may have had other hashes, has made it.
OTHER_HASHES = b"\x80\x02\x80"

_brief = reprlib.Repr()
_brief.maxstring = _brief.maxother = 100


def connect() -> None:
    """Joins the worker. It comes before any of the user's code is imported."""
    _native.connect()
    _reading.is_in_job = True
    # The worker reads only standard error from now on.
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    faulthandler.enable()
    _output.capture()
    _threads.follow_starts()
    _hindrances.follow()


def serve(types: list[tuple[str, str]]) -> None:
    """Runs the tasks of these names and shapes, until the worker ends this process."""
    _modules.start_tasks_here()
    _modules.mover = _modules.entered = None
    gc.freeze()
    _native.serve(types, run)


def run(
    native: _native.Context,
    name: str,
    arguments: bytes,
    tables: Sequence[_native.TableRef],
) -> str | None:
    """Returns its traceback if it fails. Without a `name`, the worker asks whether another job may have this process.

    Most checks are asked only if they have a reason: each call costs a tenth of what a small task does.
    """
    if not name:
        return _modules.mover or _unshipped.changed_module()
    # No JSON begins as a pickle does.
    is_pickle = arguments[:1] == b"\x80"
    process = _context.process
    try:
        if _modules.folder >= 0:
            posix.fchdir(_modules.folder)
        if _job.failure or _poison.note[0]:
            _job.check()
        try:
            proof, script = (
                (b"", None) if _modules.is_shipped else _unshipped.check(name, arguments)
            )
            if _job.may_be_escaped and is_pickle and b"\x1b" in arguments:
                arguments = _earlier.unescaped(arguments)
            task = arguments[-1:] == b"." and TASKS.get(name) or named(name, arguments)
            if not is_pickle:
                args, kwargs = from_json(arguments)
            elif len(arguments) == _paths.size_to_respell or (
                b"/" in arguments and _paths.may_need_respelling(arguments)
            ):
                args, kwargs = _read(arguments, tables, script, _paths.respell)
            elif tables or pickle.STACK_GLOBAL in arguments:
                args, kwargs = _read(arguments, tables, script, None)
            else:
                args, kwargs = pickle.loads(arguments)[:2]
            cx = Context(native, name, proof)
            result = task.function(cx, *args, **kwargs)
            if process is not _context.process:
                end_child(SystemExit())
            if cx._has_had_scopes:
                cx._check_scopes()
            if _seeds.unseeded:
                _seeds.check_draws()
            if proof:
                _unshipped.check_after(name, proof)
            if result is not None:
                native.emit(result)
            if _hindrances.raised:
                _hindrances.judge()
                _hindrances.raised.clear()
        finally:
            # An error of the note's own that is on its way has the better traceback.
            if _poison.note[0] and process is _context.process and not _is_noted(sys.exception()):
                _job.check()
    except BaseException as error:  # noqa: BLE001
        if process is not _context.process:
            end_child(error)
        _hindrances.raised.clear()
        # Without this frame. In a variable, the traceback would make a cycle that keeps tables.
        error.with_traceback(error.__traceback__ and error.__traceback__.tb_next)
        text = "".join(traceback.format_exception(error))
        text = shorten(text.rstrip().encode(errors="backslashreplace"))
        # The worker can show JSON by itself.
        return text + describe(arguments, tables) if is_pickle else text
    finally:
        if _modules.entered:
            _modules.follow_imports()
        if _output.unfinished:
            _output.end_lines()
    return None


def _read(
    arguments: bytes,
    tables: Sequence[_native.TableRef],
    script: str | None,
    respell: Callable[[str], str] | None,
) -> Any:
    is_moved = arguments.startswith(OTHER_HASHES)
    is_earlier = _reading.is_trusting
    return _reading.loads(
        arguments,
        tables,
        script,
        respell,
        is_trusted=is_earlier and not is_moved,
        is_moved=is_moved,
        is_earlier=is_earlier,
    )[:2]


def _is_noted(error: BaseException | None) -> bool:
    return type(error) is AllbackError and error.args == (_poison.reason(),)


def end_child(error: BaseException) -> NoReturn:
    """Ends a forked child that has left its task as a script would end. It must not answer for that."""
    status = 1
    try:
        match error:
            case SystemExit(code=None | int() as code):
                status = (code or 0) % 256
            case SystemExit(code=message):
                print(message, file=sys.stderr)
            case _:
                traceback.print_exception(error)
        _output.end_lines()
    finally:
        posix._exit(status)


def describe(arguments: bytes, tables: Sequence[_native.TableRef]) -> str:
    """They are decoded anew, since the task may have changed them."""
    try:
        args, kwargs, *_ = _pickling.loads(arguments, tables)
        parts = [*map(_brief.repr, args), *(f"{k}={_brief.repr(v)}" for k, v in kwargs.items())]
    except BaseException:  # noqa: BLE001
        return ""
    text = ", ".join(parts).encode(errors="backslashreplace").decode()
    if len(text) > ARGUMENTS_CHARACTERS:
        text = text[:ARGUMENTS_CHARACTERS] + "..."
    return f"\n  with the arguments ({text})"


def from_json(text: bytes) -> tuple[list[object], dict[str, object]]:
    """The arguments of a first task from `allback submit`."""
    given = json.loads(text)
    match _respelt(given) if _paths.of_folder else given:
        case None:
            return [], {}
        case dict(kwargs):
            return [], kwargs
        case list(args):
            return args, {}
        case only:
            return [only], {}


def _respelt(it: Any) -> Any:
    if type(it) is dict:
        return {_respelt(key): _respelt(value) for key, value in it.items()}
    return (
        [*map(_respelt, it)] if type(it) is list else _paths.respell(it) if type(it) is str else it
    )


def shorten(text: bytes) -> str:
    if len(text) > TRACEBACK_BYTES:
        start = TRACEBACK_BYTES // 4
        text = text[:start] + b"\n[...]\n" + text[start - TRACEBACK_BYTES :]
    return text.decode(errors="ignore")
