"""What the tests' workers run."""

import os
import pickle
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import allback


@dataclass
class Goal:
    name: str
    lemmas: dict[str, allback.TableRef]


@allback.task
def call(cx, function, *args):
    """Runs a plain function of this module, or a task, as its own body."""
    return function(cx, *args)


@allback.task
def echo(cx, *args, **kwargs):
    for value in [*args, *kwargs.items()]:
        cx.emit(value)


@allback.task
def halve(cx, low, high, pause=0.0, table=None):
    cx.max("depth", cx.depth)
    if high - low > 1:
        cx.spawn(halve, low, (low + high) // 2, pause, table)
        cx.spawn(halve, (low + high) // 2, high, pause=pause, table=table)
        return
    if table:
        time.sleep(pause)
        cx.emit(int(np.frombuffer(cx.map(table), np.int64)[low]))
    cx.add("sum", low)


@allback.task
def until_cancelled(cx, note):
    Path(note).write_text("running")
    while not cx.is_cancelled():
        time.sleep(0.01)
    Path(note).write_text("noticed")


@allback.task
def gate(cx, folder):
    (Path(folder) / str(os.getpid())).touch()
    while not (Path(folder) / "open").exists():
        time.sleep(0.01)
    cx.add("passed")


def read_goal(cx, goal):
    if cx.depth < 3:
        return cx.spawn(call.options(key=f"hop {cx.depth}"), read_goal, goal)
    text = b" ".join(bytes(cx.map(table)) for table in goal.lemmas.values())
    return Goal(goal.name, {"both": cx.put(text)})


def look_at_array(cx, table):
    first, second = (np.frombuffer(cx.map(table), np.float32) for _ in range(2))
    return [float(first.sum()), first.ctypes.data == second.ctypes.data, first.flags.writeable]


def smuggle(cx):
    pickle.dumps({"table": cx.put(b"x")})


def keep(cx, table):
    cx.kept["table"] = table


def take_kept(cx):
    return bytes(cx.map(cx.kept.pop("table")))


def leave_a_cycle(cx):
    cycle = [cx.put(b"garbage")]
    cycle.append(cycle)


def use_an_old_context(cx):
    if old := cx.kept.pop("context", None):
        old.add("stale")
    cx.kept["context"] = cx
    if cx.depth == 0:
        cx.spawn(call, use_an_old_context)


def divide(cx, by):
    cx.add("lost")
    return 1 / by


def recurse(cx, text):
    if len(text) > 200:
        raise ValueError("é" * 5000 + " the very end")
    return next(recurse(cx, text + dot) for dot in ".")


def leave(cx):
    raise SystemExit(3)


def flush_then_fail_once(cx, note):
    cx.spawn(echo, "child")
    cx.flush(0)
    cx.add("runs")
    if not Path(note).exists():
        Path(note).touch()
        raise OSError("only this once")


def spawn_by_priority(cx, priorities):
    for priority in priorities:
        cx.spawn(call.options(priority=priority), tell_time, priority)


def tell_time(cx, label):
    return [time.monotonic(), label]


def visit(cx, key, keys):
    """One task at a time, since a swamped worker passes its tasks on whatever their keys."""
    if keys:
        cx.spawn(call.options(key=keys[0]), visit, keys[0], keys[1:])
    return None if key is None else (key, cx.worker)
