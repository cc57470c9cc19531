"""The tasks of `test_process.py`."""

import ctypes
import decimal
import gc
import importlib
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import allback

__stays_behind__ = ["settings", "CONTEXT"]

settings = threading.local()
settings.depth = 50
CONTEXT = decimal.getcontext()


@allback.task
def look_at_thread(cx):
    CONTEXT.prec = 50
    is_main = threading.current_thread() is threading.main_thread()
    return [is_main, getattr(settings, "depth", 0), int(decimal.Decimal(7) ** 40)]


@allback.task
def rescue_a_table(cx):
    rescued = []

    class Holder:
        def __del__(self):
            rescued.append(self.table)

    holder = Holder()
    holder.table, holder.itself = cx.put(b"abc"), holder
    del holder
    gc.collect()
    return bytes(cx.map(*rescued))


def await_file(path):
    while not path.exists():
        time.sleep(0.01)


@allback.task
def drop_and_wait(cx, notes):
    table = cx.finish_put(cx.start_put(bytes(4 << 20)))
    (notes / "new").write_text(table.id)
    (notes / "new").rename(notes / "put")
    await_file(notes / "drop")
    del table
    await_file(notes / "end")


@allback.task
def ask_from_threads(cx, threads, times):
    def read(n):
        table = cx.put(bytes([n]) * 100_000)
        return {cx.read(table, 0, at + 1)[at] for at in range(times)} | {cx.map(table)[-1]}

    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(read, range(threads)))


@allback.task
def tree(cx, low, high, worst, note):
    if high - low > 1:
        cx.spawn(tree, low, (low + high) // 2, worst, note)
        cx.spawn(tree, (low + high) // 2, high, worst, note)
    elif low == worst:
        cx.spawn(bad, low, note)
    else:
        cx.add("sum", low)


@allback.task
def bad(cx, number, note):
    """With a note, it crashes only once."""
    cx.add("sum", number)
    if note and note.exists():
        return
    if note:
        note.touch()
    ctypes.string_at(8)


@allback.task
def overrun(cx, obeys):
    cx.limit(0.05, tell_processes, os.getpid())
    while not (obeys and cx.is_cancelled()):
        pass


@allback.task(name="tell : @ processes")
def tell_processes(cx, first):
    return first, os.getpid()


@allback.task
def lack_a_solver(cx, notes, times):
    if (runs := len(os.listdir(notes))) < times:
        (notes / str(runs)).touch()
        cx.excuse()
        raise FileNotFoundError("no solver")
    return "solved"


@allback.task
def nested(cx, levels):
    return json.loads("[" * levels + "]" * levels)


@allback.task
def widen(cx, widths):
    if widths:
        cx.spawn(widen.options(slots=widths[0]), widths[1:])
    return cx.depth, cx.slots, os.environ["OMP_NUM_THREADS"]


@allback.task
def chatter(cx, lines):
    for _ in range(lines):
        print("x" * 1000)


@allback.task
def fail_over(cx, crashes):
    cx.on_failure(nested, 2)
    cx.emit("lost")
    return ctypes.string_at(8) if crashes else 1 / 0


@allback.task
def read_all(cx, paths):
    for path in paths:
        cx.spawn(read, path)


@allback.task
def read(cx, path, on_failure=None):
    return on_failure or path.read_text()


@allback.task
def solve(cx, goals):
    for goal in range(goals):
        cx.spawn(solve.options(key=goal), 0)
    cx.add(importlib.import_module(os.environ.get("SOLVER", "math")).__name__)
