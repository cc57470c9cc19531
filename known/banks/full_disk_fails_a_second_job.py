# Promise: A frontier over the room on a disk fails the job with the most, "and other jobs carry
# on".
# Cause: the failed job's files go only with the next snapshot, so the disk is still short of room.
# But `Growth` (crates/bank/src/server/frontier.rs) starts anew from what is left, and fails the
# next job at its next file.
# Scene: default settings, no fault, a disk of 1,500 MiB. One job's frontier grows without end. A
# second job begins later, and its frontier grows to 400 MB, for which there is ample room once the
# first has gone.
# Expected: the first fails, and the second carries on.
# Got: both fail, with "this job has the most on it", in about every second round.
# CONTROL=1: the first job is cancelled before the second begins.
import sys
import time

from rig import (
    CONTROL,
    await_workers,
    bank,
    bank_status,
    free_mb,
    no_scene,
    run,
    small_disk,
    status,
    until,
    worker,
    write,
)

prover = write(
    "prover.py",
    """
import sys
print("allback 2 root part", flush=True)
for line in sys.stdin:
    _, n, kind, _, _, megabytes = line.split()
    if kind == "root":
        print(f"{n} spawn part : 0\\n" * int(megabytes), end="")
    else:
        for child in range(100):
            print(f"{n} spawn leaf : {child:010000}")
    print(n, "done", flush=True)
""",
)
disk = small_disk("bank0-0", 1500)
bank(0, 1)
worker("worker", [sys.executable, prover], "--slots", 4)
await_workers(1)
for _ in range(4):
    run("submit", "large", "root", 2500)
    if not until(lambda: bank_status()["frontier_disk_bytes"] >> 20 > 400, 80, 0.05):
        no_scene("the frontier does not grow")
    if CONTROL:
        run("cancel", "large")
    run("submit", "modest", "root", 400)

    def has_ended(job):
        return job["verdict"] or job["tally"]["finished"] == 401

    if not until(lambda: has_ended(status("modest")), 80):
        no_scene("the second job is too slow")
    time.sleep(2)
    for job in map(status, ["large", "modest"]):
        print(
            job["name"],
            "is",
            job["verdict"] or "running",
            f"after {job['tally']['finished']} MB",
            job.get("reason", "")[:110],
        )
    print(free_mb(disk), "MiB are free")
    if job["verdict"] == "failed":
        sys.exit(1)
    for name in "large", "modest":
        run("cancel", name), run("delete", name)
    until(lambda: free_mb(disk) > 1300, 10)
