#!/usr/bin/env python3
"""Prints a CSV line every two seconds, about this machine or about the cluster.

    sample.py machine DIR    time, busy core-seconds, largest allback process in MB, runs, seconds of work, table files
    sample.py cluster        the columns of main-job.csv, for the running job. It needs ALLBACK_JOIN.
"""

import contextlib
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path


def output(command):
    return subprocess.run(command.split(), capture_output=True, text=True).stdout


def machine(folder):
    user, nice, system, _idle, _iowait, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    busy = (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")
    largest = max(map(int, output("ps -C allback -o rss=").split()), default=0) // 1000
    rows = [row for meter in Path(folder).glob("*/meter") for row in struct.iter_unpack("QQ48x", meter.read_bytes())]
    files = sum(1 for _ in Path(folder).glob("*/tables/*"))
    return busy, largest, sum(runs for runs, _ in rows), sum(ns for _, ns in rows) / 1e9, files


def cluster():
    status = json.loads(output("allback status --json"))
    [tally] = [job["tally"] for job in status["jobs"] if job["verdict"] is None]
    workers = sum(len(bank["workers"]) for bank in status["banks"])
    sums = [sum(bank[key] for bank in status["banks"]) for key in ("tasks_held", "tasks_surplus", "tables_live")]
    return tally["finished"], tally["max_depth"], workers, *sums


while True:
    # Between jobs, or during a fault, there may be nothing to say.
    with contextlib.suppress(KeyError, OSError, ValueError):
        row = {"machine": machine, "cluster": cluster}[sys.argv[1]](*sys.argv[2:])
        print(f"{time.time():.1f}", *row, sep=",", flush=True)
    time.sleep(2)
