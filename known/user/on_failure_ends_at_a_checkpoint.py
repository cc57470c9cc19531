# Promise: docs/checkpoints.md, "It stays the same task ... The named task may be of any type" (only
# a limit is said to end there), and docs/provers.md, `on_failure`: "If the task is given up ...
# this one runs instead".
# Cause: no bank has the replacement. crates/bank/src/bank/retries.rs has the task run once more to
# name it again, but after a checkpoint that is the named task (crates/bank/src/bank/heirs.rs),
# which never makes the call. It errs a few more times, and retries.rs fails the job.
# Expected: `start` names a fallback, saves its progress as `go_on`, and errs for good. The fallback
# runs, and the job is done. (Or the manual says that `on_failure` ends at a checkpoint, or the
# checkpoint is refused by that name.)
# Got: the job fails. Without the checkpoint (CONTROL=1) the fallback runs.
import os

from rig import CONTROL, Fleet, end

if (
    not CONTROL
    and os.path.exists("docs/checkpoints.md")
    and "on_failure" in open("docs/checkpoints.md").read()
):
    end(0, "the manual now speaks of this")
fleet = Fleet()
prover = fleet.write(
    "prover.sh",
    """
echo allback 2 start go_on fallback
while read -r _ n type _; do
    case $type in
    start)
        echo "$n on_failure fallback : 0"
        if [ "$CONTROL" != 1 ]; then echo "$n checkpoint go_on : state"; read -r _; fi
        echo "$n error : the solver has a bug" ;;
    go_on) echo "$n error : the solver has a bug" ;;
    fallback) echo "$n add solved 1"; echo "$n done" ;;
    esac
done
""",
)
for name in "abc":
    fleet.worker(name, "--slots", 1, "--", "sh", prover)
fleet.await_workers(3)
fleet.submit("job", "start", 0)
status = fleet.wait("job", 60)
if (status["verdict"], status["counters"]) == ("done", {"solved": 1}) or "on_failure" in status.get(
    "reason", ""
):
    end(0, "the fallback ran, or the verdict says why not")
end(1, f"{status['verdict']}: {status.get('reason')}")
