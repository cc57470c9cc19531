# Promise: docs/failures.md: "a long search outlasts an outage of a service that it calls".
# Cause: crates/sched/src/retry.rs adds the whole of a failed run, however long it was healthy and
# however many checkpoints it saved, to the time that the task's tries have spanned, and
# crates/bank/src/bank/heirs.rs carries that through each checkpoint. After one early error, the
# span is used up by sound work. The errors of the next outage then weigh at once, a tenth of a
# second apart.
# Expected: a task with checkpoints meets one error at its start, works for 30 s, meets an outage of
# 3 s, and is done.
# Got: its job fails about 0.5 s into that outage. Without the early error (CONTROL=1) it outlasts
# the same outage.
import os
import time

from rig import CONTROL, Fleet, end, until

fleet = Fleet()
tasks = fleet.write(
    "tasks.py",
    """
import allback, os, time
SCENE = os.environ["SCENE"]

@allback.task
def search(cx, first, end):
    for step in range(first, end):
        if os.path.exists(SCENE + "/hiccup"):
            os.remove(SCENE + "/hiccup")
            raise ConnectionError("the licence server dropped one call")
        if os.path.exists(SCENE + "/down"):
            raise ConnectionError("the licence server is down")
        time.sleep(0.25)
        cx.add("steps", 1)
        cx.checkpoint(search, step + 1, end)
""",
)
for name in "abc":
    fleet.worker(name, "--python", tasks)
fleet.await_workers(3)
if not CONTROL:
    fleet.write("hiccup")
fleet.submit("job", "search", [0, 150])
until(
    lambda: fleet.status("job")["counters"].get("steps", 0) >= 120, 100, "the task made no progress"
)
fleet.write("down")
began = time.time()
ended = until(lambda: fleet.status("job")["verdict"], 3)
took = time.time() - began
os.remove(fleet.path("down"))
if ended == "done" or took > 10:
    end(2, "the outage came too late, or lasted too long")
status = fleet.wait("job", 50)
if (status["verdict"], status["counters"]) == ("done", {"steps": 150}):
    end(0, "done, with 150 steps")
end(
    1,
    f"{status['verdict']} {took:.1f} s into the outage, with {status['counters']}: {status.get('reason', '')[-150:]}",
)
