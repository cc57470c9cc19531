"""The program of `allback_jobs.py`. It has a folder of its own, since all that lies beside it travels."""

import subprocess
import time

import allback
import numpy as np


@allback.task
def work(cx: allback.Context, seconds: float) -> int:
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass
    return 1


@allback.task
def fan_out(cx: allback.Context, tasks: int, seconds: float) -> None:
    for _ in range(tasks):
        cx.spawn(work, seconds)


@allback.task
def add_up(cx: allback.Context, table: allback.TableRef, part: int, parts: int) -> int:
    return int(np.frombuffer(cx.map(table), np.int64)[part::parts].sum())


@allback.task
def read(cx: allback.Context, table: allback.TableRef, parts: int) -> None:
    for part in range(parts):
        cx.spawn(add_up, table, part, parts)


@allback.task
def prove(cx: allback.Context, checker: str, depth: int) -> int | None:
    if not cx.kept:
        pipe = subprocess.PIPE
        cx.kept["checker"] = subprocess.Popen(["sh", "-c", checker], 0, stdin=pipe, stdout=pipe)
    process = cx.kept["checker"]
    process.stdin.write(b"%d\n" % depth)
    if int(process.stdout.readline()) == 0:
        return 1
    cx.spawn(prove, checker, depth - 1)
    cx.spawn(prove, checker, depth - 1)
    return None
