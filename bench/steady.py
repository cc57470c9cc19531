#!/usr/bin/env python3
"""Steady load on one cluster: searches with tables, and short jobs between them. Prints each process's memory, disk,
threads and CPU time every 10 s as CSV. On stderr it prints the totals, and at the end the means by ten minutes.

    bench/steady.py [MINUTES] > bench/data/steady.csv
    bench/steady.py bench/data/steady.csv      # the means of an earlier run
"""

import contextlib
import csv
import itertools
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from statistics import mean

from cluster import cpu_seconds, folder_bytes, memory_bytes, thread_count, up

SEARCH = "bench search --tasks 6000000 --depth 2000 --task-ms 5 --tables 900 --table-bytes 10KB..500KB"
SHORT_JOBS = "bench latency --jobs 100 --width 50"
COLUMNS = "seconds,name,pid,memory_bytes,disk_bytes,threads,cpu_seconds"
SAMPLE_S, PERIOD_S = 10, 600


def sample(cluster, start, over, lines):
    print(COLUMNS)
    processes = []
    while not over.wait(SAMPLE_S):
        # A process that has just died, or a full disk, costs one sample and not the rest.
        with contextlib.suppress(OSError, ValueError):
            processes = cluster.processes()
        for p in processes:
            with contextlib.suppress(OSError):
                pid = p["pid"]
                figures = memory_bytes(pid), folder_bytes(p["dir"]), thread_count(pid), cpu_seconds(pid)
                lines.append(",".join(map(str, (round(time.monotonic() - start), p["name"], pid, *figures))))
                print(lines[-1], flush=True)


def summary(lines):
    """A Markdown table of each role's means by period. The last round's overrun counts to the last period."""
    rows = list(csv.DictReader(lines))
    if not rows:
        return "no samples"
    end = int(rows[-1]["seconds"])
    periods = range(max(1, round(end / PERIOD_S)))
    figures, latest = defaultdict(list), {}
    for row in rows:
        role = "worker" if row["name"].startswith("worker") else "replica"
        now, cpu = int(row["seconds"]), float(row["cpu_seconds"])
        period = min(now // PERIOD_S, periods[-1])
        figures[role, "memory, MB", period].append(int(row["memory_bytes"]) / 1e6)
        figures[role, "disk, MB", period].append(int(row["disk_bytes"]) / 1e6)
        figures[role, "threads", period].append(int(row["threads"]))
        then, cpu_then = latest.get(row["pid"], (now, cpu))
        latest[row["pid"]] = now, cpu
        if now > then:
            figures[role, "CPU, % of a core", period].append(100 * (cpu - cpu_then) / (now - then))
    edges = [period * PERIOD_S // 60 for period in periods] + [round(end / 60)]
    table = [["mean over minutes", *(f"{a} to {b}" for a, b in itertools.pairwise(edges))], ["---"] * len(edges)]
    for role, what in itertools.product(("replica", "worker"), ("memory, MB", "disk, MB", "threads", "CPU, % of a core")):
        values = (figures[role, what, period] for period in periods)
        table.append([f"a {role}'s {what}", *(f"{mean(it):.0f}" if it else "" for it in values)])
    restarts = len(latest) - len({row["name"] for row in rows})
    return "".join(f"| {' | '.join(cells)} |\n" for cells in table) + f"\n{restarts} processes were started again"


def load(cluster, start, minutes):
    tasks = tables = 0
    for seed in itertools.count(1):
        for workload in SEARCH, SHORT_JOBS:
            report = cluster.ask(f"{workload} --seed {seed}")
            tasks, tables = tasks + report["tasks"], tables + report["tables_created"]
        seconds = time.monotonic() - start
        with contextlib.suppress(OSError):
            print(f"{seconds:.0f} s: {seed} rounds, all right, {tasks} tasks, {tables} tables", file=sys.stderr)
        if seconds >= 60 * minutes:
            return


def main(minutes_or_file="60"):
    if minutes_or_file.endswith(".csv"):
        return print(summary(Path(minutes_or_file).read_text().splitlines()))
    with up("--workers 4 --banks 2 --slots 128") as cluster:
        start, over, lines = time.monotonic(), threading.Event(), [COLUMNS]
        sampler = threading.Thread(target=sample, args=(cluster, start, over, lines))
        sampler.start()
        try:
            load(cluster, start, float(minutes_or_file))
        finally:
            over.set()
            sampler.join()
            print(summary(lines), file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:])
