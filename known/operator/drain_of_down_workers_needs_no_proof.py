# Two machines whose disks' workers are down are drained, and the third's copies are damaged near their ends.
# Expected: `drain --wait` fails. `Placer::reliance` has copies read whole only for disks that the drain has notified.
# CONTROL=1: those workers run.
import glob
import os
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, top, verdict, worker

PROVER = os.path.dirname(os.path.abspath(__file__)) + "/../tables/rig_prover.sh"
create(0, 1)
replica(0, 0)
disks = [worker(name, "--slots", 1, "--", "sh", PROVER) for name in "abc"]
for name in "ab":
    worker(f"{name}-plain", "--slots", 1, host=name, disk=False)
need(lambda: has(1, 5), "workers")
run("submit", "job", "keep", "[6,3000000]", "--wait")[0] == 0 or no_scene("the puts")
for it in [] if CONTROL else disks[:2]:
    it.kill()
time.sleep(4)
copies = glob.glob(f"{top}/data/c/tables/0.*")
for copy in copies:
    with open(copy, "r+b") as file:
        file.seek(2_900_000)
        file.write(b"bad")
code = run("drain", "a", "b", "--wait", "--timeout", "30s")[0]
damaged = sum(b"bad" in open(it, "rb").read(3_000_000) for it in copies)
verdict(
    code == 0 and damaged > 0,
    f"exit {code}, and {damaged} of the last copies are damaged",
)
