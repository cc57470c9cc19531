# Promise: a frontier on disk keeps every promise; and no entry keeps a leader from serving for over
# 200 ms.
# Cause: a worker that has run quick tasks asks for up to 4,096 more. `feed_from`
# (crates/bank/src/bank/placement.rs) hands out that many in one entry, with no budget of bytes, and
# so reads the whole frontier back from the disk.
# Scene: no fault, --frontier-mb 128. A job has 800 tasks of 500 KB safely on disk, and runs its
# small tasks first.
# Expected: done.
# Got: when the small tasks run out, the job fails with "over the limit of 128 MiB".
# CONTROL=1: the job has no small tasks.
import signal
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

prover = write(
    "prover.py",
    f"""
import sys, time
print("allback 2", *sys.argv[1:], flush=True)
for line in sys.stdin:
    _, n, kind = line[:50].split()[:3]
    if kind == "root":
        print(f"{{n}} spawn part : 0\\n" * 80, end="")
        print(f"{{n}} spawn small : 0\\n" * {0 if CONTROL else 100_000}, end="")
    elif kind == "part":
        print(f"{{n}} spawn large priority=-1 : {{'a' * 500_000}}\\n" * 10, end="")
    elif kind == "large":
        time.sleep(0.01)
    print(n, "done", flush=True)
""",
)
bank(0, 1, "--frontier-mb", 128)
maker = worker("maker", [sys.executable, prover, "root", "part"], "--slots", 1)
await_workers(1)
if run("submit", "job", "root", 0)[0] != 0:
    no_scene("the job was not taken")
if (
    not until(lambda: status("job").get("tally", {}).get("finished") == 81, 80)
    or status("job")["verdict"]
):
    no_scene("the tasks were not made")
print(bank_status()["frontier_disk_bytes"] >> 20, "MiB of tasks wait on disk")
maker.signal(signal.SIGTERM)
maker.process.wait()
for n in range(2):
    worker(f"worker{n}", [sys.executable, prover, "small", "large"], "--slots", 1)
until(lambda: status("job").get("verdict"), 80, 0.5)
job = status("job")
print(job.get("verdict") or no_scene("no verdict in time"), job.get("reason", ""))
print("the leader's longest stall:", bank_status().get("longest_stall"))
sys.exit(job["verdict"] != "done")
