# Promise: A replica whose state differs exits, and if that is the leader, the bank stops before it
# answers.
# Cause: the checksum (crates/bank/src/bank/checksum.rs) has the number and size of results, and not
# their bytes.
# Scene: a job is done with the result "provable: 1". One bit of that is flipped wherever the leader
# has it, as bad memory might do. Then the followers, and last the leader, are restarted in turn on
# empty folders.
# Expected: the right result, or none.
# Got: "provable: 0", first from the leader, and in the end from a bank of which no process had the
# bad memory.
# CONTROL=1: no bit flips.
import os
import shutil
import sys

from rig import CONTROL, await_workers, bank, bank_status, no_scene, run, until, worker, write

RIGHT = "goal 7 of this job is provable: 1"
prover = write(
    "prover",
    f"""echo allback 2 task
while read -r _ n _; do echo "$n emit : \\"{RIGHT}\\""; echo "$n done"; done
""",
)
seats = bank(0, 3)
worker("worker", ["sh", prover], "--slots", 1)
await_workers(1)


def results():
    return [it["result"] for it in run("wait", "job", timeout=20)[1] if "result" in it]


def is_healthy():
    return sum(it["healthy"] for it in bank_status().get("replicas", [])) == 3


run("submit", "job", "task", 0)
if results() != [RIGHT] or not until(is_healthy, 20):
    no_scene("the job is not done")
[leader] = [it for it in seats if it.address == bank_status()["leader"]]
flipped = 0
with open(f"/proc/{leader.process.pid}/mem", "r+b", buffering=0) as memory:
    for line in list(open(f"/proc/{leader.process.pid}/maps")):
        start, end = (int(it, 16) for it in line.split()[0].split("-"))
        for at in range(
            start, end if line.split()[1] == "rw-p" and not CONTROL else start, 1 << 22
        ):
            try:
                piece, found = os.pread(memory.fileno(), min(1 << 22, end - at), at), -1
            except OSError:
                continue
            while (found := piece.find(RIGHT.encode(), found + 1)) >= 0:
                os.pwrite(memory.fileno(), b"0", at + found + len(RIGHT) - 1)
                flipped += 1
run("submit", "other", "task", 0, "--wait", timeout=20)
answers = [results()]
print(f"{flipped} copies changed. The leader says", answers[-1])
for it in sorted(seats, key=lambda it: it is leader):
    if all(it.is_alive() for it in seats) and until(is_healthy, 20):
        it.kill()
        shutil.rmtree(it.dir)
        it.start()
answers.append(results())
print("after all three were replaced in turn, the bank says", answers[-1])
sys.exit(any(it not in ([], [RIGHT]) for it in answers))
