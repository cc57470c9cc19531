# Promise: A fault such as the death of one replica costs time, never the verdict.
# Cause: the leader knows which spares are short of room, but `successor`
# (crates/consensus/src/node/seats.rs) does not look. Once such a spare votes,
# crates/bank/src/server/frontier.rs fails the job with the most on disk.
# Scene: default settings. Two spares, of which one has 400 MiB free and the other plenty. One
# replica is killed while a job emits 150 MB, which would even fit on the small disk.
# Expected: the spare with room takes the seat, and the job is done.
# Got: the other takes it, and the job fails with "over the limit of its disk". The spare with room
# stays idle.
# CONTROL=1: no replica is killed.
import sys

from rig import (
    CONTROL,
    await_workers,
    bank,
    bank_status,
    free_mb,
    no_scene,
    replica,
    run,
    small_disk,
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
print("allback 2 step", flush=True)
for line in sys.stdin:
    _, n, _, _, _, step = line.split()
    while step == "50" and not os.path.exists("{top}/go"):
        time.sleep(0.1)
    print(f'{{n}} emit : "{{os.urandom(500_000).hex()}}"')
    if step != "150":
        print(n, "spawn step :", int(step) + 1)
    print(n, "done", flush=True)
""",
)
if free_mb(top) < 3000:
    no_scene("the other disks need 3 GB")
small_disk("bank0-4", 400)
seats = bank(0, 3)
roomy, full = replica(0, 3).start(), replica(0, 4).start()
worker("worker", [sys.executable, prover], "--slots", 1)
await_workers(1)


def replicas():
    return bank_status().get("replicas", [])


if not until(lambda: len(replicas()) == 5, 30) or run("submit", "job", "step", 1)[0] != 0:
    no_scene("the spares have not joined")
until(lambda: status("job").get("results", 0) >= 49, 60)
if not CONTROL:
    seats[2].kill()
    if not until(
        lambda: any(
            it["voter"] and it["address"] in (roomy.address, full.address) for it in replicas()
        ),
        40,
    ):
        no_scene("no spare has taken the seat")
write("go", "")
until(lambda: status("job").get("verdict"), 60)
job = status("job")
print(job.get("verdict") or no_scene("no verdict in time"), job.get("reason", ""))
print("spares:", [it["address"] for it in replicas() if not it["voter"]])
sys.exit(job["verdict"] != "done")
