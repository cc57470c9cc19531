# `Clearances::tend` (bank/src/server/clearances.rs) lets a restarted worker back to its last bank, though
# that is cut off from the first and trades no tasks with it. A referral would have avoided it.
# CONTROL=1: the worker has forgotten its bank.
import os
import time

from rig import CONTROL, create, cut, has, need, replica, run, top, until, verdict, worker

PROVER = "--", "sh", "-c", 'echo allback 2 t; while read -r _ n _; do touch ran; echo "$n done"; done'
for bank in range(3):
    create(bank, 1)
    replica(bank, 0, "--one-home", group=7000 + bank)
first = worker("w", "--bank", 1, *PROVER)
need(lambda: has(3, 1), "the cluster")
need(lambda: os.path.exists(f"{top}/data/w/own-bank.json"), "the worker's note of its bank")
first.kill()
time.sleep(3)
cut(7000, 1)
cut(7001, 0)
time.sleep(6)
CONTROL and os.remove(f"{top}/data/w/own-bank.json")
worker("w", *PROVER)
run("submit", "j", "t", 0)
has_run = until(lambda: os.path.exists(f"{top}/ran"), 15)
verdict(not has_run, f"the task has {'run' if has_run else 'not run in 15 s'}")
