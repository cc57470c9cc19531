"""Ray's side of the small jobs. Its driver has the search, and each checker belongs to an actor."""

import subprocess
import sys
import time

import numpy as np
import ray
from forms import CHECKER, CHECKERS, LEAVES, READERS, TABLE_NUMBERS, repeat

from rivals.ray_forms import start, task


@task
def work(seconds: float) -> int:
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass
    return 1


@task
def add_up(numbers: np.ndarray, part: int) -> int:
    return int(numbers[part::READERS].sum())


@ray.remote(enable_task_events=False)
class Prover:
    def __init__(self) -> None:
        pipe = subprocess.PIPE
        self.checker = subprocess.Popen(["sh", "-c", CHECKER], 0, stdin=pipe, stdout=pipe)

    def check(self, depth: int) -> int:
        self.checker.stdin.write(b"%d\n" % depth)
        return int(self.checker.stdout.readline())


def prove(provers: list[ray.actor.ActorHandle]) -> int:
    goals, idle, running, leaves = [LEAVES.bit_length() - 1], list(provers), {}, 0
    while goals or running:
        while goals and idle:
            prover = idle.pop()
            running[prover.check.remote(goals.pop(0))] = prover
        [done], _ = ray.wait(list(running))
        idle.append(running.pop(done))
        if depth := ray.get(done):
            goals += [depth - 1] * 2
        else:
            leaves += 1
    return leaves


if __name__ == "__main__":
    name = sys.argv[1]
    start()
    provers = [Prover.remote() for _ in range(CHECKERS if name == "theorem" else 0)]
    table = ray.put(np.ones(TABLE_NUMBERS if name == "readers" else 1, np.int64))
    jobs = {
        "one": lambda: ray.get(work.remote(0)),
        "hundred": lambda: sum(ray.get([work.remote(0.001) for _ in range(100)])),
        "readers": lambda: sum(ray.get([add_up.remote(table, it) for it in range(READERS)])),
        "theorem": lambda: prove(provers),
    }
    repeat(jobs[name])
    ray.shutdown()
