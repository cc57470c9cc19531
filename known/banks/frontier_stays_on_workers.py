# Promise: A frontier that outgrows memory goes to disk, and "nothing changes for a program"
# (docs/banks.md).
# Cause: what workers hold cannot go to disk, and each keeps 16,384 waiting tasks whatever their
# size, and however full its bank is (crates/protocol/src/commit.rs, used at
# crates/worker/src/worker/commits.rs). So a breadth-first search fails once workers x 16,384 x a
# task's size passes --frontier-mb: by default 128 workers with tasks of 1 KB.
# Scene: no fault. A breadth-first tree of 131,071 tasks of 4 KB on four workers, with --frontier-mb
# 128. DEFAULTS=1 shows it without that flag, with tasks of 64 KB. That needs some gigabytes.
# Expected: done, as it is on one worker.
# Got: failed, "over the limit of 128 MiB", with nothing on disk.
# CONTROL=1: one worker.
import os
import sys

from rig import (
    CONTROL,
    await_workers,
    bank,
    bank_status,
    no_scene,
    run,
    status,
    until,
    worker,
    write,
)

size, flags = (64_000, []) if os.environ.get("DEFAULTS") else (4000, ["--frontier-mb", 128])
prover = write(
    "prover.py",
    f"""
import sys
print("allback 2 node", flush=True)
for line in sys.stdin:
    _, n, _, _, _, depth = line[:50].split()[:6]
    if (depth := int(depth) + 1) <= 16:
        print(f"{{n}} spawn node priority={{-depth}} : {{depth}} {{'a' * {size}}}\\n" * 2, end="")
    print(f"{{n}} add tasks 1\\n{{n}} done", flush=True)
""",
)
bank(0, 1, *flags)
workers = [
    worker(f"worker{n}", [sys.executable, prover], "--slots", 1) for n in range(1 if CONTROL else 4)
]
await_workers(len(workers))
if run("submit", "job", "node", 0)[0] != 0:
    no_scene("the job was not taken")
seen = []
until(lambda: seen.append(bank_status()) or status("job").get("verdict"), 160, 0.5)
job = status("job")
print(job.get("verdict") or no_scene("no verdict in time"), job.get("reason", ""))
print(
    "workers held up to",
    max(it.get("tasks_held", 0) for it in seen),
    "tasks, and the disk",
    max(it.get("tasks_on_disk", 0) for it in seen),
)
sys.exit(0 if (job["verdict"], job["counters"]) == ("done", {"tasks": 2**17 - 1}) else 1)
