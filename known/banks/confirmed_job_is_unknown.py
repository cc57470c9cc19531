# Promise: no job that may exist is said not to; and a call for a job that a write-off has lost
# gives `Lost`.
# Cause: a home confirms a job without a witness while the first bank is out of its reach
# (crates/bank/src/server/homes.rs).
# Scene: a job is done at bank 1 while the first bank restarts. Bank 1 is then lost, and written
# off.
# Expected: `status JOB` says that it was lost with bank 1, or may have been.
# Got: it says that there is no such job, exactly as for a name that was never used.
# CONTROL=1: the first bank stays up.
import os
import sys
import time

from rig import CONTROL, address, await_workers, bank, no_scene, run, status, until, worker, write

prover = write("prover", 'echo allback 2 task\nwhile read -r _ n _; do echo "$n done"; done\n')
os.environ["ALLBACK_JOIN"] = f"{address(0, 0)},{address(1, 0)}"
[first], [second] = bank(0, 1), bank(1, 1)
for n in range(2):
    worker(f"worker{n}", ["sh", prover], "--slots", 1, "--bank", n)
await_workers(2)
time.sleep(2)
for name in map("job{}".format, range(50)):
    home = run("submit", name, "task", 0, "--wait")[1][-1]["id"].split(".")[0]
    run("delete", name)
    if home == "1":
        break
time.sleep(2)
never_used = status(name)
if not CONTROL:
    first.kill()
    time.sleep(3)
code, said = run("submit", name, "task", 0, "--wait", timeout=30)
if code != 0:
    print("the job was not confirmed")
    sys.exit(0)
if not said[-1]["id"].startswith("1."):
    no_scene("the job's home is not bank 1")
second.kill()
if not CONTROL:
    first.start()
if not until(lambda: run("write-off", "bank", 1)[0] == 0, 40, 1):
    no_scene("the bank was not written off")
answer = status(name)
print(f"{name} was {said[-1]['verdict']}. Now:", answer)
sys.exit(answer == never_used)
