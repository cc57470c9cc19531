# Promise: A replica needs at most three times --frontier-mb and 1 GiB of memory.
# Cause: results that runs send ahead wait in memory, up to 2 GiB at a bank whatever --frontier-mb
# is (crates/bank/src/bank/early_results.rs). Each snapshot copies them once more.
# Scene: no fault, --frontier-mb 64, for which 1,216 MiB should do. Five jobs have one task each,
# which emits 230 MB and works on.
# Expected: the replica stays within that.
# Got: it takes 1.9 GB, so a container of that size would kill each of the bank's replicas.
# CONTROL=1: the jobs run one after the other.
import os
import sys
import time

from rig import (
    CONTROL,
    await_workers,
    bank,
    free_mb,
    no_scene,
    run,
    status,
    top,
    until,
    worker,
    write,
)

prover = write(
    "prover.py",
    f"""
import os, sys, time
print("allback 2 task", flush=True)
for line in sys.stdin:
    _, n, _, _, _, job = line.split()
    for _ in range(230):
        print(f'{{n}} emit : "{{os.urandom(500_000).hex()}}"', flush=True)
    open(f"{top}/emitted{{job}}", "w").close()
    time.sleep({0 if CONTROL else 1000})
    print(n, "done", flush=True)
""",
)
if free_mb(top) < 10_000:
    no_scene("the disk needs 10 GB")
[only] = bank(0, 1, "--frontier-mb", 64)
worker("worker", [sys.executable, prover], "--slots", 5)
await_workers(1)
for job in range(5):
    run("submit", f"job{job}", "task", job)
    until(lambda: not CONTROL or status(f"job{job}").get("verdict"), 30)
until(lambda: all(os.path.exists(f"{top}/emitted{job}") for job in range(5)), 120)
time.sleep(3)
[most] = [
    int(line.split()[1]) >> 10
    for line in open(f"/proc/{only.process.pid}/status")
    if line.startswith("VmHWM")
]
print(f"the replica has had {most} MiB")
sys.exit(most > 3 * 64 + 1024)
