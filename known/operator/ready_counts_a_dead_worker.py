# `ready` counts the identity of a worker whose process has died, until that is fenced (cli/src/commands/ready.rs, check).
# CONTROL=1 waits for the fence first.
import time

from rig import CONTROL, create, has, need, replica, run, verdict, worker

create(0, 1)
replica(0, 0)
it = worker("w")
need(lambda: has(1, 1), "a cluster")
it.kill()
it.wait()
time.sleep(6 if CONTROL else 0.5)
code = run("ready", "w", show=True)[0]
verdict(code == 0, f"`ready` exits with {code} for a host on which nothing runs")
