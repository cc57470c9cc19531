#!/usr/bin/env python3
"""A search that fills many wide workers: its rate every few seconds, and all that shows a cluster in distress.

    bench/wide.py --workers 2000 --slots 128 --banks 10
    taskset -c 0-7 bench/wide.py --workers 1000 --slots 256 --banks 8    # with too few cores

The job is stopped after `--seconds`. The share of the slots is the rate over the second half of that time, against
slots divided by the mean time of a task. It can be a little over 100%, since the longest tasks have yet to pile up.
"""

import argparse
import contextlib
import json
import subprocess
import time
from collections import Counter
from pathlib import Path

from cluster import ALLBACK, Cluster, cpu_seconds, up

DISTRESS = {"fences": "fencing a worker", "restarts": "restarting:", "lost_leases": "cannot reach the leader"}


def connections_opened() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("ActiveOpens")])


def sample(cluster: Cluster) -> dict[str, float]:
    """Nothing here asks the cluster, which may be in no state to answer."""
    meter = subprocess.run([ALLBACK, "meter", cluster.folder, "--json"], capture_output=True, check=True)
    figures = {"at": time.monotonic(), "runs": json.loads(meter.stdout)["runs"], "dials": connections_opened()}
    figures.update(bank=0, worker=0)
    for process in cluster.processes():
        with contextlib.suppress(OSError):
            figures[process["role"]] += cpu_seconds(process["pid"])
    return figures


def tasks_finished(cluster: Cluster) -> tuple[float, int] | None:
    """When the banks answered, and how many tasks had counted by then."""
    asking = cluster.start("status")
    try:
        output, _ = asking.communicate(timeout=10)
    except subprocess.TimeoutExpired:
        asking.kill()
        return None
    jobs = json.loads(output or "{}").get("jobs")
    return (time.monotonic(), jobs[0]["tally"]["finished"]) if jobs else None


def watch(cluster: Cluster, began: float, until: float) -> dict[str, float]:
    """Prints a line every 5 s, and gives the rates over the whole time."""
    first = last = sample(cluster)
    while last["at"] < until:
        time.sleep(5)
        before, last = last, sample(cluster)
        rate = rates(before, last)
        print(f"{last['at'] - began:3.0f} s {rate['runs']:6.0f} runs/s {rate['dials']:5.0f} dials/s "
              f"cores {rate['bank']:.1f}+{rate['worker']:.1f}", flush=True)
    return rates(first, last)


def rates(before: dict[str, float], after: dict[str, float]) -> dict[str, float]:
    return {name: (after[name] - before[name]) / (after["at"] - before["at"]) for name in after}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"workers": 250, "slots": 128, "banks": 2, "task-ms": 2000, "seconds": 80, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--search", default="--tasks 40000000 --depth 40 --tables 6000", help="the search's flags")
    args = parser.parse_args()
    with up(f"--workers {args.workers} --slots {args.slots} --banks {args.banks} --memory-budget 40GB") as cluster:
        job = cluster.start(f"bench search --shuffle --task-ms {args.task_ms} --seed {args.seed} {args.search}")
        try:
            while not sample(cluster)["runs"] and job.poll() is None:
                time.sleep(0.5)
            began = time.monotonic()
            watch(cluster, began, began + args.seconds / 2)
            before = tasks_finished(cluster)
            rate = watch(cluster, began, time.monotonic() + args.seconds / 2)
            after = tasks_finished(cluster)
            distress: Counter[str] = Counter()
            for log in (cluster.folder / "logs").iterdir():
                text = log.read_text(errors="replace")
                distress.update({name: text.count(words) for name, words in DISTRESS.items()})
        finally:
            job.kill()
        tasks_per_s = (after[1] - before[1]) / (after[0] - before[0]) if before and after else 0
        print(json.dumps({
            "tasks_per_s": round(tasks_per_s) if before and after else None,
            "percent_of_slots": round(tasks_per_s * args.task_ms / 10 / (args.workers * args.slots), 1),
            "cpu_us_per_run": {role: round(1e6 * rate[role] / max(rate["runs"], 1)) for role in ("bank", "worker")},
            **distress,
        }), flush=True)


if __name__ == "__main__":
    main()
