#!/usr/bin/env python3
"""Kills or freezes bank leaders while `scatter` runs flat out, and times how long each bank's workers stand still.

A worker holds milliseconds of this work and gets more only by committing, so its meter stands still for as long as its
commits do. Prints one JSON line a fault. With `--series` each has thousands of tasks a second, in steps of 0.1 s from 0.5 s
before the fault.

    bench/leader.py [--series]
"""

import json
import mmap
import os
import signal
import sys
import time

from cluster import answer, up

FAULTS = [(0, signal.SIGKILL), (1, signal.SIGKILL), (0, signal.SIGSTOP), (1, signal.SIGSTOP)]
BEFORE_S, AFTER_S, REST_S = 0.5, 3.0, 3.0


class Meter:
    """How many tasks a worker has started: the first word of each 64-byte row of its `meter` file."""

    def __init__(self, folder):
        with open(os.path.join(folder, "meter"), "rb") as file:
            self.words = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("Q")

    def runs(self):
        return sum(self.words[::8])


def watch(meters, seconds):
    samples, end = [], time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        samples.append((now, [meter.runs() for meter in meters]))
        time.sleep(0.005)
    return samples


def longest_stall_s(samples, workers):
    longest = 0
    for worker in workers:
        moved_at, last = samples[0][0], samples[0][1][worker]
        for now, runs in samples:
            longest = max(longest, now - moved_at)
            if runs[worker] != last:
                moved_at, last = now, runs[worker]
    return round(longest, 2)


def series(samples, workers):
    totals = {int((now - samples[0][0]) * 10): sum(runs[worker] for worker in workers) for now, runs in samples}
    totals = list(totals.values())
    return [round((after - before) / 100) for before, after in zip(totals, totals[1:])]


def worst_quarter_second(before, after):
    """The fewest tasks that all workers started in 0.25 s after the fault, as a share of those before it."""
    def rate(first, last):
        return (sum(last[1]) - sum(first[1])) / (last[0] - first[0])
    spans = ((first, next((it for it in after[n:] if it[0] >= first[0] + 0.25), None)) for n, first in enumerate(after))
    return round(min(rate(first, last) for first, last in spans if last) / max(rate(before[0], before[-1]), 1), 2)


def strike(cluster, bank, how):
    status = next(b for b in cluster.ask("status")["banks"] if int(b["id"]) == bank)
    leader = next(p["pid"] for p in cluster.processes("bank") if p["address"] == status["leader"])
    workers, pids = cluster.processes("worker"), {worker["pid"] for worker in status["workers"]}
    meters = [Meter(worker["dir"]) for worker in workers]
    before = watch(meters, BEFORE_S)
    os.kill(leader, how)
    after = watch(meters, AFTER_S)
    if how == signal.SIGSTOP:
        os.kill(leader, signal.SIGCONT)

    report = {"bank": bank, "signal": how.name, "worst_quarter_second": worst_quarter_second(before, after)}
    for name, is_own in ("own", True), ("others", False):
        group = [n for n, worker in enumerate(workers) if (worker["pid"] in pids) == is_own]
        report[f"{name}_stall_s"] = longest_stall_s(after, group)
        if "--series" in sys.argv:
            report[name] = series(before + after, group)
    return report


with up("--workers 8 --banks 2") as cluster:
    job = cluster.start("bench scatter --tasks 40000000")
    for fault in FAULTS:
        time.sleep(REST_S)
        print(json.dumps(strike(cluster, *fault), separators=(",", ":")), flush=True)
    report = answer(job)
    print(json.dumps({key: report[key] for key in ("correct", "tasks_per_s")} | {"fenced": [b["fenced"] for b in report["banks"]]}))
