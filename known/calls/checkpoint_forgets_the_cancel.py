# Promise: a continuation that goes on from a checkpoint is told that its scope was not cancelled,
# and that nothing is provisional. The manual's AND node then proves a false goal, after a plain
# SIGTERM to its worker.
# Exit 1 while the bug shows, 0 if not, 2 if no scene. CONTROL=1 leaves out the SIGTERM.
import json
import os
import signal
import sys
import time
import allback


@allback.task
def premise(cx, holds):
    return "proof" if holds else None


@allback.task
def conclude(cx, step=0):
    for step in range(step, 30):  # Some long work, with checkpoints as in docs/checkpoints.md.
        time.sleep(0.1)
        cx.max("step", step + 1)
        cx.checkpoint(conclude, step + 1)
    return "no proof" if cx.scope_was_cancelled() else "PROVED"


@allback.task
def both(cx):
    with cx.scope(conclude):
        cx.wait_as("premise", "true", premise, True)
        cx.wait_as("premise", "false", premise, False)


if __name__ == "__main__":
    with allback.LocalCluster(1) as c:
        job = c.submit("and", both)
        while not job.status().counters["step"]:
            time.sleep(0.05)
        if os.environ.get("CONTROL") != "1":
            c2 = json.loads((c.dir / "cluster.json").read_text())["processes"]
            os.kill(
                next(p["pid"] for p in c2 if p["role"] == "worker"),
                signal.SIGKILL if os.environ.get("KILL") else signal.SIGTERM,
            )
        verdict, results = job.wait(100, check=False).verdict, list(job.results(check=False))
    print(verdict, results)
    sys.exit(1 if verdict == "done" and results != ["no proof"] else 0)
