# Promise: A job whose results would fill a replica's disk fails, and the replica goes on.
# Cause: results that a run sends ahead count toward no disk (crates/bank/src/bank/frontier.rs)
# until the run has ended. The job is then failed at their first file, but `Job::take`
# (crates/bank/src/bank/jobs.rs) files all the rest of them anyway. `check_room` admits the next job
# too, however little room there is.
# Scene: default settings, no fault, 700 MiB free. Jobs of one task, which emits 100 MB, are run one
# after the other.
# Expected: they fail or are refused, and the replica goes on.
# Got: each fails "over the limit of its disk", yet keeps all of its 100 MB. About the seventh ends
# the replica.
# CONTROL=1: the same results come from 100 tasks of each job.
import sys
import time

from rig import (
    CONTROL,
    await_workers,
    bank,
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
    f"""
import os, sys
print("allback 2 root part", flush=True)
for line in sys.stdin:
    _, n, kind = line.split()[:3]
    if kind == "root" and {CONTROL}:
        print(f"{{n}} spawn part : 0\\n" * 100, end="")
    else:
        for _ in range(10 if kind == "part" else 1000):
            print(f'{{n}} emit : "{{os.urandom(50_000).hex()}}"')
    print(n, "done", flush=True)
""",
)
disk = small_disk("bank0-0", 700)
[only] = bank(0, 1)
worker("worker", [sys.executable, prover], "--slots", 2)
await_workers(1)
for name in map("job{}".format, range(9)):
    if run("submit", name, "root", 0)[0] == 0:
        if not until(lambda: not only.is_alive() or status(name, timeout=3).get("verdict"), 60):
            no_scene("no verdict in time")
        job = status(name, timeout=3)
        print(
            f"{name}: {job.get('verdict')} with {job.get('results')} of 1000 results, {free_mb(disk)} MiB are free"
        )
    time.sleep(1)
    if not only.is_alive():
        print("the replica has ended:", only.last_words())
        sys.exit(1)
