# Promise: docs/cli.md: `--drained-exit-code` tells a service manager that a worker was drained, and
# must stay out.
# Cause: the supervisor of `worker --count` ends with plain success once all its workers are drained
# (crates/cli/src/commands/worker.rs). Expected: exit code 7. Got: 0, at which `Restart=always`
# brings them all back.

from rig import CONTROL, create, has, need, no_scene, replica, run, verdict, worker

create(0, 1)
replica(0, 0)
it = worker("a", "--drained-exit-code", 7, *([] if CONTROL else ["--count", 2]))
need(lambda: has(1, 1 if CONTROL else 2) or it.poll() is not None, "the cluster")
if it.poll() is not None:
    verdict(False, "the two flags are refused together")
run("drain", "a", "--wait", show=True)[0] == 0 or no_scene("drain")
verdict(it.wait(30) != 7, f"it has exited with {it.poll()}")
