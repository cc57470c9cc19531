# Promise: neither wide nor small tasks starve. docs/scheduling.md: the scheduler decides "how soon
# a task runs, never whether".
# Cause: a job whose home has no workers gets one only by a busy worker's summary.
# crates/bank/src/server/mixing.rs sends none for a worker that `has_free_slot`, and that counts a
# wide task as one slot (crates/sched/src/balance.rs). Its bank asks for no tasks either, since it
# has wide ones to spare. Runs that are short and end together make no commit in between, which
# would correct that.
# Scene: default settings, no fault. Two banks and one worker of 4 slots, which works through a long
# job of 2-slot tasks of 50 ms. A job of one small task is submitted, and its name belongs to the
# other bank.
# Expected: it is done within a few of those.
# Got: it has not started after 15 s, in which 600 wide tasks ran. `status` names no wait.
# CONTROL=1: the long job's tasks take one slot.
import sys
import time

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
print("allback 2 long step short", flush=True)
for line in sys.stdin:
    _, n, kind = line.split()[:3]
    if kind == "long":
        print(f"{{n}} spawn step slots={1 if CONTROL else 2} : 0\\n" * 50_000, end="")
    elif kind == "step":
        time.sleep(0.05)
    print(n, "done", flush=True)
""",
)
bank(0, 1), bank(1, 1)
worker("worker", [sys.executable, prover], "--slots", 4)
await_workers(1)
time.sleep(2)
names = {}
for name in map("job{}".format, range(30)):
    names[int(run("submit", name, "short", 0, "--wait")[1][-1]["id"].split(".")[0])] = name
    run("delete", name)
busy = 0 if bank_status(0)["workers"] else 1
run("submit", names[busy], "long", 0)


def steps():
    return status(names[busy])["tally"]["finished"]


if not until(lambda: steps() > 10, 30):
    no_scene("the long job does not run")
for _ in range(8):  # The long job's runs must have fallen into step, which takes a moment.
    run("submit", names[1 - busy], "short", 0)
    before, code = steps(), run("wait", names[1 - busy], "--timeout", "15s")[0]
    job = status(names[1 - busy])
    print(
        f"the short job is {job['verdict'] or 'not started'} after {job['elapsed_ms']} ms, "
        f"in which the long one has finished {steps() - before} tasks. It waits for: {job.get('waits')}"
    )
    if code != 0 and steps() - before > 300:  # With fewer, the machine's load may be the reason.
        sys.exit(1)
    run("cancel", names[1 - busy])
    run("delete", names[1 - busy])
    time.sleep(1)
