"""The tasks of test_asyncio.py."""

import os
import time

import allback


@allback.task
def double(cx, n):
    return 2 * n


@allback.task
def held(cx, gate):
    while not os.path.exists(gate) and not cx.is_cancelled():
        time.sleep(0.01)
    return "late"


@allback.task
def many(cx, count, gate):
    for n in range(count):
        cx.emit(n)
    cx.emit(cx.put(b"proof"))
    cx.spawn(held, gate)


@allback.task
def partly_wrong(cx):
    cx.spawn(double, None)
    return "right"
