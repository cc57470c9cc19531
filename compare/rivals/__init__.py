"""What the rivals' programs share.

A form takes a size, runs that many empty tasks, and returns how many ran. As in a search, a task is
known only once its parent has run. In a *driven* form it returns its children and the client submits
them. In a *nested* form it submits them itself.
"""

import json
import os
import sys
import time

from contained import ensure_contained

# No rival is even imported where it could reach a network.
ensure_contained()

CORES = len(os.sched_getaffinity(0))
FAN_OUT = 10
WARM_UP_TASKS = {"tree": 2_000, "chain": 100}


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
