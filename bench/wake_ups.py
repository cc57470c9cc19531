#!/usr/bin/env python3
"""What a worker of one slot costs while it is idle and for a task of 43 ms, and what 16 idle banks cost.

    bench/wake_ups.py

Packets are those of the whole loopback device, so run nothing beside it.
"""

import contextlib
import json
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, up


def spent(cluster: Cluster, role: str) -> Counter[str]:
    loopback = next(line for line in Path("/proc/net/dev").read_text().splitlines() if " lo:" in line)
    total = Counter(packets=int(loopback.partition(":")[2].split()[1]))
    for process in cluster.processes(role):
        for thread in Path(f"/proc/{process['pid']}/task").iterdir():
            with contextlib.suppress(OSError):
                nanoseconds, _, turns = map(int, (thread / "schedstat").read_text().split())
                total.update(cpu_us=nanoseconds // 1000, wake_ups=turns)
    return total


def measure(name: str, cluster: Cluster, role: str, units: int, action: Callable[[], object]) -> None:
    before = spent(cluster, role)
    action()
    cost = {figure: round(amount / units, 1) for figure, amount in (spent(cluster, role) - before).items()}
    print(json.dumps({name: cost}), flush=True)


def main() -> None:
    search = "bench search --shuffle --blocking --seed 1 --tables 10 --task-ms 43 --tasks 36000 --depth 30"
    with up("--workers 128 --banks 1 --slots 1") as cluster:
        time.sleep(12)
        measure("an idle worker's second", cluster, "worker", 128 * 7, lambda: time.sleep(7))
        measure("a task", cluster, "worker", 36000, lambda: cluster.ask(search))
    with up("--workers 16 --banks 16 --slots 1") as cluster:
        time.sleep(5)
        measure("16 idle banks' second", cluster, "bank", 4, lambda: time.sleep(4))


if __name__ == "__main__":
    main()
