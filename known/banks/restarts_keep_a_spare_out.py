# Promise: A full disk stops its replica, and a spare takes a seat that has been out of service for
# 10 s.
# Cause: silence counts from the last answer to a hello (crates/consensus/src/node/seats.rs,
# peers.rs). A replica that fails at its first write answers for some milliseconds at each start,
# and the shipped unit restarts it every second.
# Scene: default settings, three seats and a spare. A neighbour fills one disk. Its replica is
# restarted as the unit does it.
# Expected: the spare has the seat after about 10 s.
# Got: it never has. The bank stays on two replicas, so that one more fault stops it.
# CONTROL=1: the replica is not restarted.
import json
import subprocess
import sys
import time

from rig import (
    CONTROL,
    await_workers,
    bank,
    bank_status,
    no_scene,
    replica,
    run,
    small_disk,
    until,
    worker,
    write,
)

prover = write("prover", 'echo allback 2 task\nwhile read -r _ n _; do echo "$n done"; done\n')
disk = small_disk("bank0-2", 600)
first, second, sick = bank(0, 3)
spare = replica(0, 3).start()
worker("worker", ["sh", prover], "--slots", 1)
await_workers(1)


def seats():
    return [it["address"] for it in bank_status().get("replicas", []) if it["voter"]]


if not until(lambda: len(bank_status().get("replicas", [])) == 4, 30):
    no_scene("the spare has not joined")
subprocess.run(["dd", "if=/dev/zero", f"of={disk}/neighbour", "bs=1M"], capture_output=True)
jobs = iter(range(10**6))


def work():
    return run("submit", f"job{next(jobs)}", "task", json.dumps("x" * 50000), "--wait", timeout=10)


if not until(lambda: work() and not sick.is_alive(), 40):
    no_scene("the disk has not stopped its replica")
began, starts = time.time(), 0
while time.time() < began + 60:
    if spare.address in seats():
        print(f"the spare has the seat after {time.time() - began:.0f} s")
        sys.exit(0)
    work()
    if not CONTROL and not sick.is_alive():
        time.sleep(1)  # As RestartSec of deploy/allback-bank.service.
        sick.start()
        starts += 1
print(
    f"after 60 s and {starts} starts that all failed, the spare still has no seat: {sick.last_words()}"
)
sys.exit(1 if starts >= 10 else 2)
