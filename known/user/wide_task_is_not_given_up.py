# Promise: docs/resources.md: a task that has outgrown its worker "goes to a larger one, or is given
# up", and waits 10 minutes only "if the cluster has once had a larger worker". P5: never 5 s
# without a task or a verdict.
# Cause: crates/bank/src/server/outgrown.rs compares only with the most memory that any worker has
# had (crates/bank/src/bank/queues.rs), whatever its slots and types, and so waits for a worker that
# never was.
# Expected: a task of 4 slots outgrows the only worker that has 4, is given up, and its `on_failure`
# ends the job.
# Got: nothing runs (by the code, for 10 minutes), because another worker, which has one slot and
# could never take it, has more memory. If both have the same memory (CONTROL=1), the job is done in
# a few seconds.

from rig import CONTROL, Fleet, end, until

fleet = Fleet()
tasks = fleet.write(
    "tasks.py",
    """
import allback, time

@allback.task
def first(cx):
    cx.spawn(parallel_solver.options(slots=4))

@allback.task
def parallel_solver(cx):
    cx.on_failure(lean_solver)
    memory = b"x" * (300 << 20)
    time.sleep(100)

@allback.task
def lean_solver(cx):
    cx.add("solved", 1)
""",
)
fleet.worker("wide", "--python", tasks, "--slots", 4, "--task-memory", "200MiB")
fleet.worker(
    "narrow", "--python", tasks, "--slots", 1, "--task-memory", "200MiB" if CONTROL else "500MiB"
)
fleet.await_workers(2)
fleet.submit("job", "first", [])
until(
    lambda: "memory is short" in fleet.read("wide.log") or fleet.status("job")["verdict"],
    40,
    "no run was stopped",
)
status = fleet.wait("job", 40)
if (status["verdict"], status["counters"]) == ("done", {"solved": 1}):
    end(0, "the replacement ran")
end(1, f"verdict {status['verdict']} after 40 s: {[wait['what'] for wait in status['waits']]}")
