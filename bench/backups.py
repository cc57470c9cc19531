#!/usr/bin/env python3
"""What it costs the main job to be backed up after every tenth of its time, and how much each backup writes.

    bench/backups.py [SECONDS [PAIRS [WORKERS [SLOTS [KILL_EVERY_SECONDS]]]]]

Each pair is one search of about SECONDS, run without backups and with them, on a new cluster each time. With a last
argument, a worker is killed that often in both. It prints a line of JSON for each pair.
"""

import contextlib
import json
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path
from statistics import median
from typing import Any

import cluster

TASK_MS = 100
BACKUPS = 10


def kill_workers(it: cluster.Cluster, every_s: float, over: threading.Event) -> None:
    while not over.wait(every_s):
        # `up` may be writing its list, or starting that worker again.
        with contextlib.suppress(OSError, ValueError):
            os.kill(random.choice(it.processes("worker"))["pid"], signal.SIGKILL)


def objects(place: Path) -> dict[str, int]:
    return {file.name: file.stat().st_size for file in place.glob("objects/*")}


def back_up(it: cluster.Cluster, every_s: float, over: threading.Event, backups: list[dict[str, Any]]) -> None:
    place, due = it.folder / "place", time.monotonic()
    while not over.wait(max(0, (due := due + every_s) - time.monotonic())):
        for job in (job for job in it.ask("status")["jobs"] if job["verdict"] is None):
            before, began = objects(place), time.monotonic()
            command = it.start(f"suspend {job['name']} --to {place} --keep-running")
            command.communicate()
            after, took = objects(place), time.monotonic() - began
            if command.returncode == 0:
                written = sum(size for name, size in after.items() if name not in before)
                backups.append({"seconds": took, "written": written, "size": sum(after.values())})
            elif not over.wait(1):
                backups.append({"failed": True})


def run(flags: str, search: str, kill_s: float, every_s: float | None) -> tuple[float, list[dict[str, Any]]]:
    backups: list[dict[str, Any]] = []
    with cluster.up(flags) as it:
        over = threading.Event()
        threads = [threading.Thread(target=kill_workers, args=(it, kill_s, over))] if kill_s else []
        threads += [threading.Thread(target=back_up, args=(it, every_s, over, backups))] if every_s else []
        for thread in threads:
            thread.start()
        try:
            return it.ask(search)["seconds"], backups
        finally:
            over.set()
            for thread in threads:
                thread.join()


def main(seconds: float = 120, pairs: float = 3, workers: float = 8, slots: float = 16, kill_s: float = 0) -> None:
    flags = f"--banks 2 --workers {workers:.0f} --slots {slots:.0f}"
    tasks = round(seconds * 1000 / TASK_MS * workers * slots)
    for seed in range(int(pairs)):
        search = (f"bench search --shuffle --blocking --tasks {tasks} --task-ms {TASK_MS} --depth {seconds:.0f} "
                  f"--tables {10 * seconds:.0f} --seed {seed}")
        plain_s, _ = run(flags, search, kill_s, None)
        backed_up_s, tries = run(flags, search, kill_s, plain_s / BACKUPS)
        backups = [it for it in tries if "failed" not in it]
        print(json.dumps({
            "plain_s": round(plain_s, 2),
            "backed_up_s": round(backed_up_s, 2),
            "cost_percent": round(100 * (backed_up_s / plain_s - 1), 1),
            "backups": len(backups),
            "failed": len(tries) - len(backups),
            "median_backup_s": round(median(it["seconds"] for it in backups), 2),
            "written_mb": round(sum(it["written"] for it in backups) / 1e6, 1),
            "largest_place_mb": round(max(it["size"] for it in backups) / 1e6, 1),
        }), flush=True)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
