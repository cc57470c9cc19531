"""What an empty Python task costs a slot, in several shapes: python python_tasks.py WORKERS"""

import sys
import time

import allback


@allback.task
def tree(cx, depth, table=None):
    if table:
        cx.map(table)[-1]
    for _ in range(2 if depth else 0):
        cx.spawn(tree, depth - 1, table)


@allback.task
def ranked(cx, depth):
    for _ in range(2 if depth else 0):
        cx.spawn(RANKS[depth], depth - 1)


RANKS = [ranked.options(priority=-depth) for depth in range(20)]


@allback.task
def flat(cx, depth):
    for _ in range(2 << depth):
        cx.spawn(tree, 0)


def main(workers):
    with allback.LocalCluster(workers) as cluster:
        table = cluster.put(bytes(8 << 20))
        shapes = {"tree": (tree,), "ranked": (ranked,), "flat": (flat,), "mapping": (tree, table)}
        for name, (task, *more) in shapes.items():
            costs = []
            for _ in range(3):
                job = cluster.submit(name, task, 17, *more)
                began = time.monotonic()
                tasks = job.wait().tasks
                costs.append((time.monotonic() - began) * workers / tasks)
                job.delete()
            print(f"{name:8} {sorted(costs)[1] * 1e6:5.1f} µs", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]))
