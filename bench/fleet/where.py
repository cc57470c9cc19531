#!/usr/bin/env python3
"""Says where the time of one run of the main job went, from the records of machine.py.

    where.py RECORDS...     a folder for each machine that is left, with the client's

The limit is the tasks' nominal time on the slots that were alive and sound. Machines' clocks must agree.
"""

import csv
import json
import sys
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

TASK_S = 0.043
Row = dict[str, float]


class Machine(NamedTuple):
    name: str
    rows: list[Row]
    events: list[Any]
    slots: int

    def at(self, time: float, column: str) -> float:
        """A counter, between its two nearest samples."""
        n = min(max(bisect_left(self.rows, time, key=lambda row: row["time"]), 1), len(self.rows) - 1)
        a, b = self.rows[n - 1], self.rows[n]
        part = min(max((time - a["time"]) / (b["time"] - a["time"]), 0), 1)
        return a[column] + part * (b[column] - a[column])

    def gain(self, column: str, start: float, end: float) -> float:
        return self.at(end, column) - self.at(start, column)


def read_rows(path: Path) -> list[Row]:
    with open(path) as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]


def read_machines(role: str) -> list[Machine]:
    def events(log: Path) -> list[Any]:
        lines = [json.loads(line) for line in log.read_text().splitlines() if line.startswith("{") and line.endswith("}")]
        return [it | {"time": datetime.fromisoformat(it["timestamp"]).timestamp(), "machine": str(log.parent)} for it in lines]

    def read(folder: Path) -> Machine:
        slots = int((folder / "slots").read_text()) if role == "workers" else 0
        return Machine(str(folder), read_rows(folder / f"{role}.csv"), events(folder / f"{role}.log"), slots)

    return [read(it) for it in folders if (it / f"{role}.csv").exists()]


def quantiles(values: Iterable[float], *parts: float) -> str:
    ordered = sorted(values)
    return " | ".join(f"{ordered[min(int(part * len(ordered)), len(ordered) - 1)]:.2f}" if ordered else "" for part in parts)


def duration(step: Any) -> float:
    return float(step["working"] + step["making"] + step["saving"] + step["reading"])


def slots_alive(time: float) -> float:
    before = [row["workers"] for row in cluster if row["time"] <= time] or [cluster[0]["workers"]]
    return before[-1] - sum(it.slots for it in workers) + sound_slots


def print_limit() -> None:
    seconds = report["seconds"]
    slots = sum(slots_alive(began + seconds * (n + 0.5) / 1000) for n in range(1000)) / 1000
    limit = report["tasks_expected"] * TASK_S / slots
    fenced = sum(bank["fenced"] for bank in report["banks"])
    print(f"{report['verdict']}, {'exact' if report['correct'] else report['problems']}, after {seconds:.1f} s; freed {report['seconds_to_free']:.2f} s later")
    print(f"the limit is {limit:.1f} s on {slots:.0f} slots: {100 * limit / seconds:.1f}%")
    print(f"{report['tasks_requeued']} requeued, {fenced} fenced, {report['bytes_fetched'] / 1e9:.0f} GB fetched, {report['tasks_moved']} moved")


def last_work(machine: Machine) -> float:
    return max(b["time"] for a, b in pairwise(machine.rows) if b["worked_ms"] > a["worked_ms"] and a["time"] < ended)


def full_rate(machine: Machine) -> list[float]:
    """The samples at which its slots had been at work for nine tenths of the last second."""
    enough = 900 * machine.slots
    return [b["time"] for a, b in pairwise(machine.rows) if b["worked_ms"] - a["worked_ms"] >= enough * (b["time"] - a["time"])] or [ended]


def print_phases() -> None:
    print("\n| seconds until | half of the machines | 90% | the last |\n|---|---|---|---|")
    for name, times in {
        "all slots were first busy": [full_rate(it)[0] for it in sound],
        "they last were": [full_rate(it)[-1] for it in sound],
        "its last task ended": [last_work(it) for it in sound],
    }.items():
        print(f"| {name} | {quantiles((time - began for time in times), 0.5, 0.9, 1)} |")


def print_requests() -> None:
    print("\n| seconds for | how many | typical | slowest 1% | slowest |\n|---|---|---|---|---|")
    saves = [it for it in events if "is_saved" in it]
    for name, values in {
        "making a table": [it["making"] for it in steps if it["making"]],
        "its put": [it["saving"] for it in steps if it["making"]],
        "its save": [it["seconds"] for it in saves if it["is_saved"]],
        "a save that its free ends": [it["seconds"] for it in saves if not it["is_saved"]],
        "a read": [it["reading"] for it in steps if it["reading"]],
        "a chain's step to start": [wait for chain in chains.values() for wait in waits(chain)],
    }.items():
        print(f"| {name} | {len(values)} | {quantiles(values, 0.5, 0.99, 1)} |")


def print_shares(end: float) -> None:
    total = sound_slots * (end - began)
    shares = {part: sum(it[part] for it in steps if it["time"] <= end) for part in ("making", "saving", "reading")}
    shares["working"] = sum(it.gain("worked_ms", began, end) for it in sound) / 1000
    shares["idle, or between runs"] = total - sum(shares.values())
    runs = sum(it.gain("runs", began, end) for it in sound)
    print(f"\nslots, up to {end - began:.0f} s:", ", ".join(f"{name} {100 * it / total:.2f}%" for name, it in shares.items()))
    print(f"a run's 43 ms took {1000 * shares['working'] / runs:.2f}")
    for name, machines in ("workers'", sound), ("banks'", banks):
        gain = {column: sum(it.gain(column, began, end) for it in machines) for column in machines[0].rows[0]}
        busy = sum(gain[it] for it in ("user", "nice", "system", "irq", "softirq"))
        ticks = busy + gain["idle"] + gain["iowait"] + gain["steal"]
        parts = {"allback": gain["allback"], "all else": busy - gain["allback"], "the host": gain["steal"], "waiting for disks": gain["iowait"], "idle": gain["idle"]}
        print(f"{name} cores:", ", ".join(f"{part} {100 * it / ticks:.1f}%" for part, it in parts.items()), end="; ")
        print(f"{1e4 * gain['allback'] / runs:.0f} µs a run; each sent {gain['sent_kb'] / gain['time'] / 1000:.1f} MB/s,", end=" ")
        print(f"and wrote {gain['written_kb'] / gain['time'] / 1000:.1f} to a disk that was busy for {gain['disk_ms'] / gain['time'] / 10:.1f}%")


def waits(chain: dict[int, Any]) -> list[float]:
    return [it["time"] - duration(it) - chain[depth - 1]["time"] for depth, it in chain.items() if depth - 1 in chain]


def print_chains() -> None:
    print("\n| a chain ended at | waiting to start | of that, in waits over 1 s | making | working | reading |\n|---|---|---|---|---|---|")
    for chain in chains.values():
        sums = [sum(waits(chain)), sum(it for it in waits(chain) if it > 1), *(sum(it[part] for it in chain.values()) for part in ("making", "working", "reading"))]
        print(f"| {max(it['time'] for it in chain.values()) - began:.1f} |", " | ".join(f"{it:.1f}" for it in sums), "|")
    print("\nthe last logged runs:")
    for it in steps[-6:]:
        print(f"  ended at {it['time'] - began:.1f}:", *(f"{part} {it[part]:.1f}" for part in ("working", "making", "reading")), f"depth {it['depth']}")


def print_course(every: float = 4) -> None:
    print(f"\nruns begun, in percent of what the slots allow, for every {every} s:")
    starts = [began + every * n for n in range(int((ended - began) / every) + 1)]
    print(*(round(100 * TASK_S * sum(it.gain("runs", at, at + every) for it in sound) / (every * sound_slots)) for at in starts))


folders = [Path(it) for it in sys.argv[1:]]
[client] = [it for it in folders if (it / "bench.json").exists()]
report, cluster = json.loads((client / "bench.json").read_text()), read_rows(client / "cluster.csv")
workers, banks = read_machines("workers"), read_machines("banks")
events = sorted((event for it in workers for event in it.events), key=lambda it: it["time"])
steps = [it for it in events if it["message"] == "step"]
began = next(it["time"] - duration(it) for it in steps if it["depth"] == 0)
ended = began + report["seconds"]
# A broken machine fails its runs before they work.
sound = [it for it in workers if it.rows[-1]["worked_ms"] > 0]
sound_slots = sum(it.slots for it in sound)
chains: dict[int, dict[int, Any]] = defaultdict(dict)
for step in steps:
    if "chain" in step:
        chains[step["chain"]][step["depth"]] = step

if __name__ == "__main__":
    print_limit()
    print_phases()
    print_requests()
    print_shares(sorted(map(last_work, sound))[int(0.9 * len(sound))])
    print_chains()
    print_course()
