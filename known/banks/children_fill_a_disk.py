# Promise: A frontier over the room on a replica's disk fails the job with the most. Its growth
# never ends a replica.
# Cause: the children that a running task sends ahead are in the log and the snapshots. But the only
# rule for those, crates/bank/src/server/frontier.rs, asks `job_over_memory_limit`, which leaves out
# up to 1 GiB of them (crates/bank/src/bank/frontier.rs). `crowded_jobs` goes by --frontier-mb, and
# never by the disk.
# Scene: default settings, no fault. The disk has 700 MiB free, more than the 512 MiB that
# docs/banks.md asks for. One task spawns 900 MB of children, which is within its limit of 1 GiB.
# Expected: the job gets a verdict, and the replica goes on.
# Got: the replica exits with "No space left on device". With SEATS=3 most of the replicas do, and
# the bank is down.
# CONTROL=1: the same children come from 900 tasks.
import os
import sys
import time

from rig import (
    CONTROL,
    await_workers,
    bank,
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
    f"""
import sys
print("allback 2 root part leaf", flush=True)
for line in sys.stdin:
    _, n, kind = line[:50].split()[:3]
    if kind == "root" and {CONTROL}:
        print(f"{{n}} spawn part priority=1 : 0\\n" * 900, end="")
    elif kind != "leaf":
        for child in range(100 if kind == "part" else 90_000):
            print(f"{{n}} spawn leaf : {{child:010000}}")
    print(n, "done", flush=True)
""",
)
disks = [small_disk(f"bank0-{seat}", 700) for seat in range(int(os.environ.get("SEATS", 1)))]
replicas = bank(0, len(disks))
worker("worker", [sys.executable, prover], "--slots", 2)
await_workers(1)
if run("submit", "job", "root", 0)[0] != 0:
    no_scene("the job was not taken")


def ended():
    return [it for it in replicas if not it.is_alive()]


until(lambda: ended() or status("job", timeout=3).get("verdict"), 150, 0.5)
time.sleep(3)
for it in ended():
    print(f"{it.name} has ended: {it.last_words()}")
if ended():
    sys.exit(1)
job = status("job")
print(job.get("verdict") or no_scene("no verdict in time"), job.get("reason", ""))
