"""The tasks of these tests. Each run of `nap` leaves a line in its label's file."""

import os
import time

import allback


@allback.task
def nap(cx: allback.Context, label: str, seconds: float, key: int | None = None) -> None:
    with open(f"{os.environ['SCENE']}/runs-{label}", "a") as file:
        file.write(f"{time.time()} {os.environ['MACHINE']} {key}\n")
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not cx.is_cancelled():
        time.sleep(0.01)
