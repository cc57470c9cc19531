#!/usr/bin/env python3
"""Runs workloads on 16 cores with explicit flags, so that two versions can be compared, and prints a CSV line for each:
name, whether it was right, seconds, tasks a second, CPU microseconds a task in banks and in workers, and its own figures.

    [ALLBACK=path/to/allback] bench/workloads.py [NAME...]
"""

import json
import os
import subprocess
import sys

from cluster import ALLBACK

CLUSTER = "--workers 8 --banks 2 --replicas 3 --slots 256"
SEARCH = "search --tasks 5000000 --depth 1000 --task-ms 0.5 --tables 750 --table-bytes 10KB..500KB"
WORKLOADS = {
    "search": SEARCH,
    "search-faults": f"{SEARCH} --tasks 10000000 --kill-workers-every 2s --kill-leaders-every 4s",
    "search-blocking": "search --blocking --tasks 3000000 --depth 1000 --task-ms 0.5 --tables 450 --slots 64",
    "search-spin": "search --spin --shuffle --tasks 150000 --depth 1000 --task-ms 1 --slots 2",
    "scatter": "scatter --tasks 10000000",
    "scatter-4-banks": "scatter --tasks 10000000 --banks 4",
    "uts": "uts --tree T1L --rayon",
    "uts-faults": "uts --tree T3XXL --kill-workers-every 2s",
    "chain-short": "chain --depth 5000",
    "chain": "chain --depth 50000",
    "chain-local": "chain --depth 50000 --local",
    "relay": "relay --depth 3000",
    "latency": "latency --jobs 500",
    "fanout": "fanout --tasks 10000000",
    "tables": "tables",
}
FIGURES = ["ratio_to_rayon", "ms_per_hop", "ms_to_verdict", "ms_to_free", "tables_per_s", "one_copy_seconds", "hot_seconds",
           "workers_killed", "leaders_killed"]


def figures(report):
    shown = {key: report[key] for key in FIGURES if report.get(key)}
    if report.get("workers_killed"):
        shown["runs_per_task"] = report["runs_per_task"]
    if "tables_per_s" in report:
        shown["peak_worker_mb"] = report["peak_worker_memory_bytes"] / 1e6
    for key, value in shown.items():
        parts = {f"{key}_{part}": value[part] for part in value} if isinstance(value, dict) else {key: value}
        yield from (f"{name}={number:.5g}" for name, number in parts.items())


def run(name):
    workload, *flags = WORKLOADS[name].split()
    command = [ALLBACK, "bench", workload, *CLUSTER.split(), *flags, "--json"]
    output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout
    report = json.loads(output.splitlines()[-1])
    if not report.get("correct"):
        print(name, "WRONG", report.get("problems", report), sep=",", flush=True)
        return False
    cpu = report["cpu_us_per_task"]
    print(name, "right", f"{report['seconds']:.2f}", round(report["tasks_per_s"]), f"{cpu['banks']:.3g}",
          f"{cpu['workers']:.3g}", " ".join(figures(report)), sep=",", flush=True)
    return True


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:16])
sys.exit(not all([run(name) for name in sys.argv[1:] or WORKLOADS]))
