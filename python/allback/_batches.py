"""Tasks that share a batch. Each is read as any other is, and the last calls their function."""

from __future__ import annotations

import traceback
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from . import _unshipped

if TYPE_CHECKING:
    from ._context import Context
    from ._task import Task

# The tasks of this batch that have been read so far.
_joined: list[tuple[Context, tuple[Any, ...]]] = []


def join(
    task: Task[...],
    cx: Context,
    args: Sequence[Any],
    kwargs: dict[str, Any],
    shorten: Callable[[bytes], str],
) -> None:
    """Takes the place of the task's function."""
    native = cx._native
    assert task._batch
    task._refuse_keywords(kwargs)
    if not native.batch_size:
        return native.ask_for_batch(*task._batch)
    # An earlier batch may have failed while it was read.
    _joined[native.member :] = [(cx, tuple(args))]
    if len(_joined) < native.batch_size:
        return
    members = _joined.copy()
    _joined.clear()
    for (member, _), result in zip(members, task._call_batch(members), strict=True):
        if isinstance(result, BaseException):
            text = "".join(traceback.format_exception(result)).rstrip()
            member._native.fail(shorten(text.encode(errors="backslashreplace")))
            continue
        member._check_scopes()
        if member._proof:
            _unshipped.check_after(member._name, member._proof)
        if result is not None:
            member.emit(result)
