# Promise: whatever waits for an operator is named by `status` and `explain`.
# Cause: a drained worker that stays only for its tables still counts as a worker
# (crates/bank/src/server/waits.rs).
# Expected: a wait of the kind `any_worker`. Got: the job waits for ever beside three idle workers,
# and nothing says why.
import os
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, status, until, verdict, worker

prover = os.path.abspath(os.path.join(os.path.dirname(__file__), "rig_prover.sh"))
create(0, 1)
replica(0, 0)
for host in "abc":
    worker(host, "--slots", 1, "--drain-timeout", "3s", "--", "sh", prover)
need(lambda: has(1, 3), "the cluster")
# With a table the workers stay after their drain, and without one they leave.
run("submit", "first", "answer" if CONTROL else "table", "0", "--wait")[0] == 0 or no_scene(
    "the first job"
)
if run("drain", "a", "b", "c", show=True)[0] != 0:
    verdict(False, "the drain is refused")
time.sleep(2)
run("submit", "job", "answer", "0")
is_named = until(lambda: (now := status()) and (now["waits"] or now["jobs"][-1]["verdict"]), 30)
print(run("status")[1], run("explain", "job")[1], sep="\n\n")
verdict(
    not is_named,
    f"the job waits for a worker that takes tasks, and `status` does {'' if is_named else 'not '}say so",
)
