#!/usr/bin/env python3
"""Draws docs/images/main-job.png from main-job.csv. Needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

here = Path(__file__).parent
with open(here / "main-job.csv") as file:
    rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
minutes = [row["seconds"] / 60 for row in rows]
rates = [
    (after["tasks_finished"] - before["tasks_finished"]) / (after["seconds"] - before["seconds"]) / 1e6
    for before, after in zip(rows, rows[1:])
]

figure, axes = plt.subplots(4, sharex=True, figsize=(8, 6.5), layout="constrained")
axes[0].set_title("2 billion tasks on 4,000 workers, with a machine killed every 5 s")
axes[0].plot(minutes[1:], rates, linewidth=0.8)
axes[0].set(ylabel="million tasks/s", ylim=(0, None))
for axis, column, label in zip(axes[1:], ["max_depth", "workers", "tables_live"], ["depth", "live workers", "live tables"]):
    axis.plot(minutes, [row[column] for row in rows], linewidth=0.8)
    axis.set_ylabel(label)
axes[3].set(yscale="log", xlabel="minutes since submit")
for axis in axes:
    axis.grid(alpha=0.3)
figure.savefig(here / "../../docs/images/main-job.png", dpi=100)
