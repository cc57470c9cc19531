# Promise: docs/resources.md: neither wide nor small tasks starve, and a wide task goes "to
# whichever worker has room".
# Likely cause: a bank looks only at its own workers, both to place a wide task and to take it back
# (`soonest_for` and `crowded`, crates/bank/src/bank/large.rs).
# Scene: no fault. One job's long tasks run on a worker of each of two banks. A third worker, of the
# first bank, has four idle slots.
# Expected: small jobs with one task of two slots end at once.  Got: some have no verdict after 20
# s. It showed in 4 runs of 6, probably by where the long tasks land, so run it several times.
# CONTROL=1 has those tasks take one slot.
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
import rig

lines = "spawn nop : 1" if rig.CONTROL else "spawn nop slots=2 : 1"
prover = os.path.join(os.path.dirname(os.path.abspath(__file__)), "rig_prover.sh")
c = rig.Cluster(banks=2, workers=2, slots=4, worker_flags=["--", "bash", prover, f"{rig.TOP}/gate"])
rig.rich_job(c)
time.sleep(1)
c.add_worker()
rig.until(lambda: sum(len(b["workers"]) for b in c.status()["banks"]) == 3)
end = time.monotonic() + 12


def is_late(n):
    return (
        time.monotonic() < end
        and c.run("submit", f"j{n}", "say", f'"{lines}"', "--wait", timeout=3)[0] is None
    )


with ThreadPoolExecutor(6) as pool:
    late = [n for n, it in enumerate(pool.map(is_late, range(600))) if it]
time.sleep(20 if late else 0)
stuck = [n for n in late if c.run("wait", f"j{n}", "--timeout", "100ms")[0] == 5]
print(len(stuck), "small jobs have no verdict after 20 s")
for n in stuck[:2]:
    print(c.must("explain", f"j{n}"))
sys.exit(1 if stuck else 0)
