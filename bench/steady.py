#!/usr/bin/env python3
"""Steady load on one cluster: searches with tables, and short jobs between them. Prints each process's memory and disk
every 10 s as CSV, and the totals on stderr.

    bench/steady.py [MINUTES] > bench/data/steady.csv
"""

import contextlib
import itertools
import sys
import threading
import time

from cluster import folder_bytes, memory_bytes, up

SEARCH = "bench search --tasks 6000000 --depth 2000 --task-ms 5 --tables 900 --table-bytes 10KB..500KB"
SHORT_JOBS = "bench latency --jobs 100 --width 50"


def sample(cluster, start, over):
    print("seconds,name,pid,memory_bytes,disk_bytes")
    while not over.wait(10):
        for p in cluster.processes():
            # A process that has just died, or a full disk, costs one sample and not the rest.
            with contextlib.suppress(OSError):
                sizes = memory_bytes(p["pid"]), folder_bytes(p["dir"])
                print(round(time.monotonic() - start), p["name"], p["pid"], *sizes, sep=",", flush=True)


def main(minutes=60):
    with up("--workers 4 --banks 2 --slots 128") as cluster:
        start, over = time.monotonic(), threading.Event()
        threading.Thread(target=sample, args=(cluster, start, over), daemon=True).start()
        tasks = tables = 0
        for seed in itertools.count(1):
            for workload in SEARCH, SHORT_JOBS:
                report = cluster.ask(f"{workload} --seed {seed}")
                tasks, tables = tasks + report["tasks"], tables + report["tables_created"]
            seconds = time.monotonic() - start
            print(f"{seconds:.0f} s: {seed} rounds, all right, {tasks} tasks, {tables} tables", file=sys.stderr)
            if seconds >= 60 * float(minutes):
                break
        over.set()


if __name__ == "__main__":
    main(*sys.argv[1:])
