"""Tells which `with cx.scope` block a thread works for.

A coroutine inherits its starter's context, but a thread does not, and a pool's serves one block
after another. So the block goes along wherever work is handed to a thread.
"""

from __future__ import annotations

import functools
import sys
import threading
from collections.abc import Callable
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._context import _Scope

# The innermost block that this thread or coroutine has opened, or has inherited as a coroutine.
opened: ContextVar[_Scope | None] = ContextVar("scope", default=None)
# The attribute of a thread that has the block in which it was started or given its present work.
GIVEN_IN = "_allback_block"
# The methods that give work to a pool's threads.
_unfollowed = {
    ("concurrent.futures.thread", "ThreadPoolExecutor"): "submit",
    ("concurrent.futures._base", "Future"): "add_done_callback",
    ("multiprocessing.pool", "ThreadPool"): (
        "apply_async map map_async starmap starmap_async imap imap_unordered"
    ),
}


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


def follow_pools() -> None:
    """As a block begins or ends. It imports none, since the user's own modules may have their names."""
    for module, name in list(_unfollowed):
        if owner := getattr(sys.modules.get(module), name, None):
            for method in _unfollowed.pop((module, name), "").split():
                _hand_over(owner, method)


def _hand_over(owner: type, name: str) -> None:
    """For a method whose first parameter is a function that another thread will call."""
    method = getattr(owner, name)

    @functools.wraps(method)
    def hand_over(self: object, /, *args: Any, **kwargs: Any) -> Any:
        if args:
            return method(self, _in_block(args[0]), *args[1:], **kwargs)
        work = {key: _in_block(kwargs[key]) for key in ("fn", "func") if key in kwargs}
        return method(self, **kwargs | work)

    setattr(owner, name, hand_over)


def _in_block(function: Callable[..., Any]) -> Callable[..., Any]:
    given_in = block()

    def work(*args: Any, **kwargs: Any) -> Any:
        thread = threading.current_thread()
        before = getattr(thread, GIVEN_IN, None)
        setattr(thread, GIVEN_IN, given_in)
        try:
            return function(*args, **kwargs)
        finally:
            setattr(thread, GIVEN_IN, before)

    return work
