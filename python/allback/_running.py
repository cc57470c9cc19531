"""Runs one task, in a worker or in a shipped program's prover."""

import json
import posix
import reprlib
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from time import time_ns
from typing import Any, NoReturn

from . import _acting, _children, _context, _libraries, _native, _output, _pickling, _sources
from ._context import Context
from ._task import TASKS, check_needs

# A verdict's reason is cut at 4 KiB, and a traceback's end matters most.
TRACEBACK_BYTES = 3200
ARGUMENTS_CHARACTERS = 300

_brief = reprlib.Repr()
_brief.maxstring = _brief.maxother = 100


def run(
    native: _native.Context,
    name: str,
    arguments: bytes,
    tables: Sequence[_native.TableRef],
    context: type[Context] = Context,
) -> str | None:
    """Returns its traceback if it fails."""
    # No JSON begins as a pickle does.
    is_pickle = arguments.startswith(b"\x80")
    process, began_ns = _context.process, time_ns()
    try:
        if _sources.unversioned:
            _sources.forget_edited()
        if _sources.strays and not TASKS[name].version:
            _sources.refuse_edited(_sources.strays)
        if _acting.watched and TASKS[name]._module in _acting.watched and not TASKS[name].version:
            _acting.refuse_edited(TASKS[name]._module)
        if _libraries.watched and not TASKS[name].version:
            _libraries.refuse_rebuilt()
        try:
            args, kwargs, *needs = (
                _pickling.loads(arguments, tables) if is_pickle else from_json(arguments)
            )
            if needs:
                check_needs(*needs)
        except Exception:
            if not (found := from_another_script(arguments, tables)):
                raise
            args, kwargs = found
        cx = context(native)
        result = TASKS[name].function(cx, *args, **kwargs)
        if process is not _context.process:
            end_child(SystemExit())
        cx._check_scopes()
        if _sources.called_for and not TASKS[name].version:
            # Only now is it known what it has imported.
            _sources.refuse_edited(_sources.borrowed(TASKS[name]._module, len(_sources.called_for)))
        if _children.table[0] == _children.MARK and not TASKS[name].version:
            _children.refuse_edited(TASKS[name]._module, began_ns)
        if result is not None:
            native.emit(result)
    except BaseException as error:  # noqa: BLE001
        if process is not _context.process:
            end_child(error)
        # Without this frame. In a variable, the traceback would make a cycle that keeps tables.
        error.with_traceback(error.__traceback__ and error.__traceback__.tb_next)
        text = "".join(traceback.format_exception(error))
        text = shorten(text.rstrip().encode(errors="backslashreplace"))
        # The worker can show JSON by itself.
        return text + describe(arguments, tables) if is_pickle else text
    finally:
        if _output.unfinished:
            _output.end_lines()
    return None


def from_another_script(arguments: bytes, tables: Sequence[_native.TableRef]) -> Any:
    """Only a worker's first script is its `__main__`. The versions tell if the client's is another."""
    if _sources.is_pinned and b"__main__" in arguments:
        for main in sorted({task._module for task in TASKS.values()}):
            with suppress(Exception):
                args, kwargs, needs = _pickling.loads(arguments, tables, main)
                if any(name == "__main__" for _, name in needs):
                    check_needs(needs, main=main)
                    return args, kwargs
    return None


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
    match json.loads(text):
        case None:
            return [], {}
        case dict(kwargs):
            return [], kwargs
        case list(args):
            return args, {}
        case only:
            return [only], {}


def shorten(text: bytes) -> str:
    if len(text) > TRACEBACK_BYTES:
        start = TRACEBACK_BYTES // 4
        text = text[:start] + b"\n[...]\n" + text[start - TRACEBACK_BYTES :]
    return text.decode(errors="ignore")
