"""Lets an event loop wait for the cluster without a thread for each wait.

It is imported when first used, since asyncio would slow the start of every task's process.
"""

from __future__ import annotations

import asyncio
import itertools
import json
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, ref

from . import _native
from ._native import Pending

T = TypeVar("T")

# So many threads of a loop may put programs, or take over the tables of results.
THREADS = 4
# A wait looks whether only parked tasks are left: soon at first, and then more seldom.
FIRST_LOOK, LAST_LOOK = 1.0, 16.0
# Even `wait_async(0)` should tell of a verdict that a busy bank has.
PATIENCE = 2.0


class Stalled(Exception):
    """Only parked tasks are left of the job with this status."""

    def __init__(self, status: dict[str, Any]) -> None:
        self.status = status


class _Calls:
    """Those of one loop. Only while there are any does this refer to the loop, or that would never be freed."""

    def __init__(self) -> None:
        self.bell, self.numbers = _native.Bell(), itertools.count()
        self.waiting: dict[int, asyncio.Event] = {}
        self._turns: Callable[[], asyncio.Semaphore | None] = lambda: None

    @staticmethod
    def here() -> _Calls:
        loop = asyncio.get_running_loop()
        if loop not in _calls:
            _calls[loop] = _Calls()
            loop.add_reader(_calls[loop].bell, _calls[loop].wake)
        return _calls[loop]

    def turns(self) -> asyncio.Semaphore:
        """Those at the threads. Its users keep it, since it refers to the loop."""
        turns = self._turns() or asyncio.Semaphore(THREADS)
        self._turns = ref(turns)
        return turns

    def wake(self) -> None:
        for number in self.bell.take():
            if ended := self.waiting.get(number):
                ended.set()


_calls: WeakKeyDictionary[asyncio.AbstractEventLoop, _Calls] = WeakKeyDictionary()


async def outcome(call: Pending[T]) -> T:
    """Makes a call. Cancelling this withdraws it."""
    calls = _Calls.here()
    number = next(calls.numbers)
    calls.waiting[number] = asyncio.Event()
    try:
        call.start(calls.bell, number)
        await calls.waiting[number].wait()
        return call.result()
    finally:
        call.cancel()
        del calls.waiting[number]


async def on_a_thread(work: Callable[[], T]) -> T:
    """Not on an executor's, for which the program would wait as it exits, even if the cluster is away."""
    loop, turns = asyncio.get_running_loop(), _Calls.here().turns()
    future = Future[T]()

    def settle() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(work())
            except BaseException as error:  # noqa: BLE001
                future.set_exception(error)
        # The thread keeps its turn though its caller is cancelled. The loop may have been closed.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(turns.release)

    await turns.acquire()
    try:
        threading.Thread(target=settle, daemon=True).start()
    except BaseException:
        turns.release()
        raise
    return await asyncio.wrap_future(future)


async def verdict(client: _native.Client, job: object, timeout: float | None) -> Any:
    """A job's status once it has a verdict, or else after `timeout`. It may raise `Stalled`."""
    try:
        async with asyncio.timeout(timeout):
            status = await unless_stalled(Pending.status(client, job, True), client, job)
    except TimeoutError:
        async with asyncio.timeout(PATIENCE):
            status = await _status_unless_stalled(client, job, None)
    return json.loads(status)


async def unless_stalled(
    call: Pending[T], client: _native.Client, job: object, results: int | None = None
) -> T:
    """Makes a call, but raises `Stalled` if the job is, and has no more than so many `results`."""
    answer, pause = asyncio.create_task(outcome(call)), FIRST_LOOK
    try:
        while not (await asyncio.wait([answer], timeout=pause))[0]:
            await _status_unless_stalled(client, job, results)
            pause = min(2 * pause, LAST_LOOK)
        return answer.result()
    finally:
        answer.cancel()


async def let_others_run() -> None:
    await asyncio.sleep(0)


async def _status_unless_stalled(client: _native.Client, job: object, results: int | None) -> str:
    text = await outcome(Pending.status(client, job, False))
    if json.loads(text)["parked"]["tasks"] and await on_a_thread(lambda: client.is_stalled(job)):
        # Results may have come since the first look.
        status = json.loads(await outcome(Pending.status(client, job, False)))
        if status["verdict"] is None and (results is None or status["results"] <= results):
            raise Stalled(status)
    return text
