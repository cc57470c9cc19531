"""The tasks of these tests. Each run of `nap` leaves a line in its label's file."""

import os
import time
from typing import Any

import allback


@allback.task
def nap(cx: allback.Context, label: str, seconds: float, key: int | None = None) -> None:
    with open(f"{os.environ['SCENE']}/runs-{label}", "a") as file:
        file.write(f"{time.time()} {os.environ['MACHINE']} {key}\n")
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not cx.is_cancelled():
        time.sleep(0.01)


@allback.task
def fan(
    cx: allback.Context, label: str, count: int, seconds: float, keys: int = 0, **options: Any
) -> None:
    """With `keys`, the children are sticky and share so many."""
    for n in range(count):
        key = n % keys if keys else None
        cx.spawn(nap.options(key=key, sticky=bool(keys), **options), label, seconds, key)


@allback.task
def line(cx: allback.Context, key: int) -> None:
    time.sleep(0.6)
    cx.spawn(line.options(key=key, sticky=True), key)


@allback.task
def unique(cx: allback.Context, pool: str) -> None:
    for n in range(20):
        cx.spawn_once(str(n), nap.options(pool=pool), "unique", 0)


@allback.task
def move_on(cx: allback.Context, pool: str, checkpoints: int) -> None:
    cx.checkpoint(nap.options(pool=pool), "rest", 0)
    for _ in range(checkpoints - 1):
        cx.checkpoint(nap, "rest", 0)
    raise RuntimeError("the rest is to run elsewhere")
