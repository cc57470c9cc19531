"""A long task that saves its progress."""

import os
import time
from pathlib import Path

import allback


@allback.task
def long(cx: allback.Context, folder: str, first: int = 0) -> None:
    for step in range(first, 30):
        with open(Path(folder, "log"), "a") as log:
            log.write(f"{step} {cx.worker}\n")
        while step in (10, 20) and not (os.path.exists(f"{folder}/{step}") or cx.is_draining()):
            time.sleep(0.01)
        cx.add("steps")
        cx.emit(step)
        cx.checkpoint(long, folder, step + 1)
