#!/usr/bin/env python3
"""Draws the plots of journal/earlier-figures.md from bench/data. It needs matplotlib.

    bench/plot.py [steady | leader | against-baseline]...
"""

import csv
import json
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

DATA = Path(__file__).resolve().parent / "data"
IMAGES = DATA.parent.parent / "journal/images"


def rows(name):
    return list(csv.DictReader((DATA / name).read_text().splitlines()))


def save(figure, name):
    figure.savefig(IMAGES / f"{name}.png", dpi=80)


def steady():
    processes = defaultdict(list)
    for row in rows("steady.csv"):
        # A run that was cut short may end in half a line.
        if None not in row.values():
            processes[row["name"]].append(row)
    figure, grid = plt.subplots(2, 2, figsize=(10, 4.5), sharex=True, layout="constrained")
    for name, samples in processes.items():
        is_worker = name.startswith("worker")
        for axes, what in zip(grid[int(is_worker)], ("memory", "disk")):
            axes.plot([int(s["seconds"]) / 60 for s in samples], [int(s[f"{what}_bytes"]) / 1e6 for s in samples], lw=0.6)
            axes.set_title(f"each {'worker' if is_worker else 'replica'}: {what}, MB")
    for axes in grid.flat:
        axes.set_ylim(bottom=0)
    figure.supxlabel("minutes")
    save(figure, "steady")


def leader():
    faults = [json.loads(line) for line in (DATA / "leader.jsonl").read_text().splitlines()][:-1]
    figure, grid = plt.subplots(2, 2, figsize=(10, 4.5), sharex=True, sharey=True, layout="constrained")
    for axes, fault in zip(grid.flat, faults):
        for group, label in ("own", "its workers"), ("others", "the other bank's"):
            # The last step is cut short.
            rates = fault[group][:-1]
            axes.stairs(rates, [step / 10 - 0.4 for step in range(len(rates) + 1)], baseline=None, label=label, lw=1.5)
        axes.axvline(0, color="grey", ls=":")
        axes.set_title(f"{fault['signal']} to bank {fault['bank']}'s leader")
    figure.legend(*axes.get_legend_handles_labels(), loc="outside upper right", ncols=2)
    figure.supxlabel("seconds after the fault")
    figure.supylabel("thousands of tasks a second")
    save(figure, "leader")


def against_baseline():
    seconds = defaultdict(lambda: defaultdict(list))
    for row in rows("against-baseline.csv"):
        seconds[row["workload"]][row["version"]].append(float(row["seconds"]))
    figure, axes = plt.subplots(figsize=(10, 3.2), layout="constrained")
    for version, offset in ("baseline", -0.12), ("final", 0.12):
        points = [(n + offset, sorted(runs["baseline"])[len(runs["baseline"]) // 2] / took)
                  for n, runs in enumerate(seconds.values()) for took in runs[version]]
        axes.scatter(*zip(*points), label=version)
    axes.set_xticks(range(len(seconds)), seconds)
    axes.set(ylabel="speed over baseline's median", ylim=(0, None), title="every run")
    axes.grid(axis="y")
    axes.legend()
    save(figure, "against-baseline")


PLOTS = {"steady": steady, "leader": leader, "against-baseline": against_baseline}
for plot in sys.argv[1:] or PLOTS:
    PLOTS[plot]()
