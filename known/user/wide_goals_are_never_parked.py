# Promise: docs/shared-results.md, "Goals that nobody wants": such a goal "does not start", but for
# "a few".
# Cause: a task's slots are kept in its history (crates/bank/src/bank/task.rs), and a goal that has
# a history is taken to have run already, so it is not recalled
# (crates/bank/src/bank/ready_queue.rs, shared/mod.rs).
# Expected: an OR of 100 goals of two slots is decided by the first that runs, while the search goes
# on elsewhere. A few of the other 99 start.
# Got: all 100 run. With one slot each (CONTROL=1), a few run.

from rig import CONTROL, Fleet, end

fleet = Fleet()
tasks = fleet.write(
    "tasks.py",
    """
import allback, time

@allback.task
def theorem(cx, slots):
    with cx.scope(nothing):
        cx.spawn(other_branch.options(priority=9))
        with cx.scope(nothing):
            for way in range(100):
                cx.wait_as("alternative", way, prove.options(slots=slots))

@allback.task
def other_branch(cx):
    time.sleep(30)

@allback.task
def prove(cx):
    time.sleep(0.4)
    cx.add("ran", 1)
    return "a proof"

@allback.task
def nothing(cx):
    pass
""",
)
for name in "abc":
    fleet.worker(name, "--python", tasks, "--slots", 2)
fleet.await_workers(3)
fleet.submit("job", "theorem", [1 if CONTROL else 2])
status = fleet.wait("job", 100)
if status["verdict"] != "done":
    end(2, f"the job is {status['verdict']}")
ran = status["counters"]["ran"]
end(int(ran > 40), f"{ran} of 100 goals ran, though the first decided their OR")
