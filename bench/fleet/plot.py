#!/usr/bin/env python3
"""Draws journal/images/NAME.png from NAME.csv. Needs matplotlib.

    plot.py main-job | main-job-final
"""

import csv
import sys
from pathlib import Path

import matplotlib.pyplot as plt

here, run = Path(__file__).parent, sys.argv[1]
with open(here / f"{run}.csv") as file:
    rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
minutes = [row["seconds"] / 60 for row in rows]
rates = [
    (after["tasks_finished"] - before["tasks_finished"]) / (after["seconds"] - before["seconds"]) / 1e6
    for before, after in zip(rows, rows[1:])
]

figure, axes = plt.subplots(4, sharex=True, figsize=(8, 6.5), layout="constrained")
axes[0].set_title(f"{rows[-1]['tasks_finished'] / 1e9:.1f} billion tasks on 4,000 workers, with a machine killed every 5 s")
axes[0].plot(minutes[1:], rates, linewidth=0.8)
axes[0].set(ylabel="million tasks/s", ylim=(0, None))
for axis, column, label in zip(axes[1:], ["max_depth", "workers", "tables_live"], ["depth", "live workers", "live tables"]):
    axis.plot(minutes, [row[column] for row in rows], linewidth=0.8)
    axis.set_ylabel(label)
axes[3].set(yscale="log", xlabel="minutes since submit")
for axis in axes:
    axis.grid(alpha=0.3)
figure.savefig(here / f"../../journal/images/{run}.png", dpi=100)
