#!/usr/bin/env python3
"""What an idle worker of one slot costs, what a task of 43 ms costs workers and banks, and what idle banks cost.

    bench/wake_ups.py [SEED] [BANKS...]

Packets are those of the whole loopback device, so run nothing beside it.
"""

import contextlib
import json
import sys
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


def measure(name: str, cluster: Cluster, roles: list[str], units: int, action: Callable[[], object]) -> None:
    before, began = {role: spent(cluster, role) for role in roles}, time.monotonic()
    action()
    seconds = round(time.monotonic() - began, 1)
    costs = {role: {figure: round(amount / units, 1) for figure, amount in (spent(cluster, role) - before[role]).items()}
             for role in roles}
    print(json.dumps({name: costs, "seconds": seconds}), flush=True)


def main(seed: int = 1, *numbers_of_banks: int) -> None:
    search = f"bench search --shuffle --blocking --seed {seed} --tables 10 --task-ms 43 --tasks 36000 --depth 30"
    with up("--workers 128 --banks 1 --slots 1") as cluster:
        time.sleep(12)
        measure("an idle worker's second", cluster, ["worker"], 128 * 7, lambda: time.sleep(7))
        measure("a task", cluster, ["worker", "bank"], 36000, lambda: cluster.ask(search))
    for banks in numbers_of_banks:
        with up(f"--workers {banks} --banks {banks} --slots 1") as cluster:
            time.sleep(10)
            measure(f"an idle bank's second, among {banks}", cluster, ["bank"], banks * 8, lambda: time.sleep(8))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
