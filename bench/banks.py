#!/usr/bin/env python3
"""Measures what the banks' replicas compute for each task and each commit, while a search keeps every slot busy.

The defaults are the customer's proportions: 200 workers of one slot for each bank, and tasks of 43 ms. Prints one JSON line.

    bench/banks.py [--banks 4] [--workers 800] [--slots 1] [--task-ms 43] [--seconds 10]
"""

import argparse
import collections
import json
import time
from pathlib import Path

from cluster import up

WARM_UP_S = 8


def sample(cluster):
    """The banks' totals, and for each kind of replica thread its nanoseconds on a core and how often it got one."""
    totals = collections.Counter()
    status = cluster.ask("status")
    for bank in status["banks"]:
        totals.update({name: bank["totals"][name] for name in ("commits", "tasks_logged")})
    totals["tasks"] = sum(job["tally"]["finished"] for job in status["jobs"])
    for replica in cluster.processes("bank"):
        for thread in Path(f"/proc/{replica['pid']}/task").iterdir():
            try:
                name, (ns, _, turns) = (thread / "comm").read_text().strip(), (thread / "schedstat").read_text().split()
            except OSError:
                continue
            totals.update({f"ns {name}": int(ns), "wake-ups": int(turns)})
    return time.monotonic(), totals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("banks", 4), ("workers", 800), ("slots", 1), ("task-ms", 43.0), ("seconds", 10):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    args = parser.parse_args()
    tasks = int(args.workers * args.slots / args.task_ms * 1000 * (WARM_UP_S + args.seconds) * 2)
    depth = max(10, tasks // 40_000)
    with up(f"--banks {args.banks} --workers {args.workers} --slots {args.slots}") as cluster:
        search = cluster.start(f"bench search --shuffle --blocking --task-ms {args.task_ms} --tasks {tasks} --depth {depth} "
                               f"--tables {6 * depth} --table-bytes 1KB..10KB --seed 1")
        time.sleep(WARM_UP_S)
        began, before = sample(cluster)
        time.sleep(args.seconds)
        ended, after = sample(cluster)
        search.kill()
    made, seconds = after - before, ended - began
    threads = {name[3:]: ns / 1e9 for name, ns in made.items() if name.startswith("ns ")}
    cpu = sum(threads.values())
    print(json.dumps({
        "tasks_per_s": round(made["tasks"] / seconds),
        "commits_per_task": round(made["commits"] / made["tasks"], 2),
        "cores_by_thread": {name: round(it / seconds, 2) for name, it in threads.items()},
        "wake_ups_per_s": round(made["wake-ups"] / seconds),
        "us_per_commit": round(cpu * 1e6 / made["commits"], 1),
        "us_per_task": round(cpu * 1e6 / made["tasks"], 1),
    }))


if __name__ == "__main__":
    main()
