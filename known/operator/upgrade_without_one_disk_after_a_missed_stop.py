# Promise: a bank of three bears the loss of one disk, and a replica that missed a stop catches up.
# Cause: under a new release that replica takes part as if its disk were empty
# (crates/replica/src/replication.rs), so with one lost disk most seats have no data
# (crates/consensus/src/node/roll_call.rs), though the third has all.
# Expected: the bank starts, as it does under the same release (CONTROL=1). Got: it starts under
# neither release any more.
import os
import shutil

from rig import CONTROL, create, has, need, no_scene, replica, run, top, until, verdict, worker

OLD, NEW = "allback" if CONTROL else "allback-6d647472", "allback"
prover = os.path.abspath(os.path.join(os.path.dirname(__file__), "rig_prover.sh"))
create(0, program=OLD)
replicas = [replica(0, n, program=OLD) for n in range(3)]
runner = worker("w", "--slots", 1, "--", "sh", prover, program=OLD)
need(lambda: has(3, 1, OLD), "the cluster")
run("submit", "job", "answer", "0", "--wait", program=OLD)[0] == 0 or no_scene("the job")
replicas[2].kill()
run("stop", "--connect-timeout", "20s", program=OLD, show=True)[0] == 0 or no_scene("stop")
runner.kill()
[it.wait(10) for it in replicas]
shutil.rmtree(f"{top}/data/b0-1")

# Start the new release. If that fails, do as its error says: start the old one, stop it, and start the new one.
for program in NEW, OLD, NEW:
    replicas = [replica(0, n, program=program) for n in range(3)]

    def is_up():
        replicas[:] = [
            it if it.poll() is None else replica(0, n, program=program)
            for n, it in enumerate(replicas)
        ]
        return has(3, 0, program)

    if not until(is_up, 25):
        run("status", program=program, show=True)
    elif program == NEW:
        verdict('"result":42' not in run("wait", "job", "--json")[1], "the bank has started")
    else:
        run("stop", program=program)
    [(it.kill(), it.wait()) for it in replicas]
verdict(True, "one disk of three is lost, and the bank starts under neither release")
