"""Tells which `with cx.scope` block a thread works for.

A coroutine inherits its starter's context, but a thread does not, and a pool's serves one block
after another. So the block goes along wherever work is handed to a thread.
"""

from __future__ import annotations

import functools
import inspect
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from . import _modules, _poison
from .errors import AllbackError, TablesFull, Unreachable

if TYPE_CHECKING:
    from ._context import _Scope

# The innermost block that this thread or coroutine has opened, or has inherited as a coroutine.
opened: ContextVar[_Scope | None] = ContextVar("scope", default=None)
# The attribute of a thread that has the block in which it was started or given its present work.
GIVEN_IN = "_allback_block"
# The classes and methods that give work to a pool's threads, and the parameters that have it.
POOLS = {
    "concurrent.futures.thread": [("ThreadPoolExecutor", "submit", "fn")],
    "concurrent.futures._base": [("Future", "add_done_callback", "fn")],
    "multiprocessing.pool": [
        ("Pool", "apply_async map_async starmap_async", "callback error_callback"),
        (
            "ThreadPool",
            "apply_async map map_async starmap starmap_async imap imap_unordered",
            "func",
        ),
    ],
}


class UnclearScope(AllbackError):
    """The run fails of this, whoever catches it."""


def block() -> _Scope | None:
    return opened.get() or getattr(threading.current_thread(), GIVEN_IN, None)


def is_foreign() -> bool:
    """Whether this thread was not started from Python, like one that calls back from a solver."""
    return not hasattr(threading.current_thread(), GIVEN_IN)


def follow_starts() -> None:
    """In a process that runs tasks, before those are imported."""
    start = threading.Thread.start

    @functools.wraps(start)
    def start_in_block(self: threading.Thread) -> None:
        setattr(self, GIVEN_IN, block())
        start(self)

    threading.Thread.start = start_in_block  # type: ignore[method-assign]
    # It imports none, since the user's own modules may have their names.
    _modules.after_import(POOLS.__contains__, _follow_pools)


def _follow_pools(module: str) -> None:
    for name, methods, parameters in POOLS[module]:
        if owner := getattr(sys.modules[module], name, None):
            for method in methods.split():
                _hand_over(owner, method, parameters.split())


def _hand_over(owner: type, name: str, parameters: list[str]) -> None:
    """For a method in which these are functions that another thread will call."""
    method = getattr(owner, name)
    code = inspect.unwrap(method).__code__
    places = {at for at, it in enumerate(code.co_varnames[: code.co_argcount]) if it in parameters}
    keys = {*parameters} - {*code.co_varnames[: code.co_posonlyargcount]}
    wrap = functools.partial(_in_block, is_callback="callback" in parameters)

    @functools.wraps(method)
    def hand_over(*args: Any, **kwargs: Any) -> Any:
        given = (wrap(it) if at in places else it for at, it in enumerate(args))
        return method(*given, **{k: wrap(v) if k in keys else v for k, v in kwargs.items()})

    setattr(owner, name, hand_over)


def _note_hindrance(error: BaseException | None) -> None:
    """A task need not catch these. One that reads a pool's futures may take any error for a piece without a result."""
    if isinstance(error, TablesFull | Unreachable):
        with suppress(AllbackError):
            _poison.fail(f"one of the task's threads was stopped: {error}")


def _in_block(function: Callable[..., Any] | None, is_callback: bool) -> Callable[..., Any] | None:
    if function is None:
        return None
    given_in = block()

    def work(*args: Any, **kwargs: Any) -> Any:
        thread = threading.current_thread()
        before = getattr(thread, GIVEN_IN, None)
        setattr(thread, GIVEN_IN, given_in)
        try:
            return function(*args, **kwargs)
        except UnclearScope:
            # A pool waits for ever once an error has ended its thread for callbacks.
            if not is_callback:
                raise
        except AllbackError as error:
            _note_hindrance(error)
            raise
        finally:
            setattr(thread, GIVEN_IN, before)

    return work
