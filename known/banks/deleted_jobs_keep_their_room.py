# Promise: a job ends early only for a stated limit; up to each limit everything works.
# Cause: the files of deleted jobs go only with a snapshot, and crates/replica/src/bridge.rs asks
# for one only once over half of all files, and 256 MiB, have gone. It does so even on a disk that
# is short of room. An idle bank takes no other.
# Scene: default settings, no fault, a disk of 1,200 MiB. Jobs of 100 MB of results run until one
# fails with "make room there". The operator deletes that one and two more, and waits 35 s.
# Expected: their room is free, and one more such job is done.
# Got: none of it is free, and that job fails too.
# CONTROL=1: all jobs are deleted.
import sys
import time

from rig import CONTROL, await_workers, bank, free_mb, run, small_disk, status, until, worker, write

prover = write(
    "prover.py",
    """
import os, sys
print("allback 2 root part", flush=True)
for line in sys.stdin:
    _, n, kind, _, _, megabytes = line.split()
    if kind == "root":
        print(f"{n} spawn part : 0\\n" * int(megabytes), end="")
    else:
        print(f'{n} emit : "{os.urandom(500_000).hex()}"')
    print(n, "done", flush=True)
""",
)
disk = small_disk("bank0-0", 1200)
bank(0, 1)
worker("worker", [sys.executable, prover], "--slots", 2)
await_workers(1)


def verdict(name, megabytes):
    return run("submit", name, "root", megabytes)[0] == 0 and until(
        lambda: status(name).get("verdict"), 60
    )


names = ["job0"]
while verdict(names[-1], 100) == "done":
    names.append(f"job{len(names)}")
time.sleep(2)
before = free_mb(disk)
for name in names if CONTROL else names[-3:]:
    run("delete", name)
until(lambda: free_mb(disk) > before + 150, 35)
print(
    f"job {len(names)} has failed with {before} MiB free. After the deletions {free_mb(disk)} MiB are"
)
time.sleep(1)
last = verdict("next", 100)
print("the next job is", last)
sys.exit(last != "done")
