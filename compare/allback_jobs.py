"""allback's side of the small jobs, which are those of one `Program`. See journal/warm-jobs.md."""

import sys
from pathlib import Path

import allback
import numpy as np
from forms import CHECKER, CHECKERS, LEAVES, READERS, TABLE_NUMBERS, repeat

PROGRAM = allback.Program(Path(__file__).with_name("small_jobs") / "tasks.py")

if __name__ == "__main__":
    name = sys.argv[1]
    workers, slots = (CHECKERS // 3, 3) if name == "theorem" else (None, 1)
    with allback.LocalCluster(workers, slots=slots) as cluster:
        numbers = np.ones(TABLE_NUMBERS if name == "readers" else 1, np.int64)
        table = cluster.put(numbers.data)
        jobs = {
            "one": lambda: cluster.run(PROGRAM.work, 0),
            "hundred": lambda: cluster.run(PROGRAM.fan_out, 100, 0.001),
            "readers": lambda: cluster.run(PROGRAM.read, table, READERS),
            "theorem": lambda: cluster.run(PROGRAM.prove, CHECKER, LEAVES.bit_length() - 1),
        }
        repeat(lambda: sum(jobs[name]().results))
