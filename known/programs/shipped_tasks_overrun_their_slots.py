# A shipped task leaves its slot while it fetches its program, and goes on without one, since it has no process yet.
# A slot that was kept for a small job is lost in the same way. CONTROL=1 does not ship.
import os
import sys
import time

import allback


@allback.task
def many(cx: allback.Context) -> None:
    for _ in range(18):
        cx.spawn(one)


@allback.task
def one(cx: allback.Context) -> tuple[str, float, float]:
    began = time.monotonic()
    time.sleep(3)
    return cx.worker, began, time.monotonic()


def main() -> int:
    ship = os.environ.get("CONTROL") != "1"
    with allback.LocalCluster(6, ship=ship, modules=None if ship else [__file__]) as cluster:
        for _ in range(3):
            runs = sorted(cluster.run(many).results)
            if any(a[0] == b[0] and b[1] < a[2] for a, b in zip(runs, runs[1:])):
                print("a worker of one slot ran two tasks at once")
                return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
