# Promise: No log entry keeps a leader with a free core from serving for more than 200 ms.
# Cause: what a bank owes to one that is down adds up for each scope, and `Sums::send`
# (crates/bank/src/bank/sums.rs) encodes all of it in the one entry after that is back, with no
# budget.
# Scene: default settings. Bank 1 finishes the members of a million scopes of bank 0, while that is
# paused.
# Expected: bank 1's leader never computes for over 200 ms without serving.
# Got: 300 to 400 ms of processor time, so the machine's load is not the reason. It grows with the
# scopes.
# CONTROL=1: bank 0 is not paused.
import os
import signal
import sys
import time

from rig import (
    CONTROL,
    address,
    await_workers,
    bank,
    bank_status,
    no_scene,
    run,
    top,
    until,
    worker,
    write,
)

SCOPES = 1_000_000
prover = write(
    "prover.py",
    f"""
import os, sys, time
print("allback 2", *sys.argv[1:], flush=True)
may_go = False
for line in sys.stdin:
    _, n, kind = line.split()[:3]
    if kind == "root":
        print(f"{{n}} spawn part : 0\\n" * {SCOPES // 1000}, end="")
    elif kind == "part":
        print(f"{{n}} scope then : 0\\n{{n}} spawn member : 0\\n{{n}} end\\n" * 1000, end="")
    while kind == "member" and not (may_go := may_go or os.path.exists("{top}/go")):
        time.sleep(0.1)
    print(n, "done", flush=True)
""",
)
os.environ["ALLBACK_JOIN"] = f"{address(0, 0)},{address(1, 0)}"
[first], _ = bank(0, 1), bank(1, 1)
worker("opener", [sys.executable, prover, "root", "part", "then"], "--slots", 2, "--bank", 0)
worker("member", [sys.executable, prover, "member"], "--slots", 3, "--bank", 1)
await_workers(2)
run("submit", "job", "root", 0)


def members():
    return sum(map(bank_status(1).get, ["tasks_surplus", "tasks_held"], [1, 1]))


if not until(lambda: members() >= SCOPES, 80, 0.5):
    no_scene("the scopes were not opened in time")
if not CONTROL:
    first.signal(signal.SIGSTOP)
    time.sleep(1)
write("go", "")
if not until(lambda: members() == 0, 90, 0.5):
    no_scene("the members were not finished in time")
before = bank_status(1)["longest_stall"]
first.signal(signal.SIGCONT)
time.sleep(5)
after = bank_status(1)["longest_stall"]
print("bank 1's longest stall was", before, "and is now", after)
sys.exit(after["cpu_ms"] > max(200, before["cpu_ms"]))
