"""What all systems' programs share.

A form takes a size, runs that many empty tasks, and returns how many ran. As in a search, a task is
known only once its parent has run. In a *driven* form it returns its children and the client submits
them. In a *nested* form it submits them itself.
"""

import json
import os
import sys
import time
from collections.abc import Callable

CORES = len(os.sched_getaffinity(0))
FAN_OUT = 10
WARM_UP_TASKS = {"tree": 2_000, "chain": 100}

# It starts in 2 s, and then answers each line after 10 ms.
CHECKER = "sleep 2; while read -r goal; do sleep 0.01; echo $goal; done"
CHECKERS = 12
LEAVES = 64
READERS = 30
TABLE_NUMBERS = 12_500_000
# The small jobs: what each is, how often it is repeated, and its answer.
JOBS = {
    "one": ("a job of one task", 200, 1),
    "hundred": ("100 tasks of 1 ms", 30, 100),
    "readers": (f"{READERS} tasks read 100 MB", 20, TABLE_NUMBERS),
    "theorem": (f"{2 * LEAVES - 1} goals on {CHECKERS} checkers", 10, LEAVES),
}


def children(node: int, size: int) -> range:
    """In a tree of `size` nodes, numbered level by level."""
    first = node * FAN_OUT + 1
    return range(first, min(first + FAN_OUT, size))


def measure(*forms) -> None:
    """Times the form and size that the command line names, on a cluster that is running and warm."""
    name, size = sys.argv[1], int(sys.argv[2])
    form = {form.__name__: form for form in forms}[name]
    form(min(size, WARM_UP_TASKS[name.split("_")[1]]))
    start = time.perf_counter()
    tasks = form(size)
    seconds = time.perf_counter() - start
    print(json.dumps({"verdict": "done", "tasks": tasks, "seconds": seconds}), flush=True)


def repeat(job: Callable[[], int]) -> None:
    """Gives the median time of the small job that the command line names, but for its first run."""
    (_, repeats, answer), times = JOBS[sys.argv[1]], []
    for _ in range(1 + repeats):
        start = time.perf_counter()
        given = job()
        times.append(time.perf_counter() - start)
        assert given == answer, given
    seconds = sorted(times[1:])[repeats // 2]
    print(json.dumps({"verdict": "done", "tasks": 1, "seconds": seconds}), flush=True)
