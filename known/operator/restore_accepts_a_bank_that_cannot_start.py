# Promise: a restored cluster has all that it had, and `restore` refuses a backup that needs another
# release.
# Cause: it takes the folders of another release for a minority that missed the stop if they are
# under half of all folders, even if they are a whole bank (crates/cli/src/commands/restore.rs). It
# does not name them.
# Expected: the error that says to use the old release. Got: success, and a cluster whose bank 2
# never starts.
import os

from rig import CONTROL, create, has, log, need, no_scene, replica, run, top, until, verdict

OLD = "allback-6d647472"
for bank in range(3):
    create(bank, 1, OLD)
replicas = [replica(bank, 0, program=OLD) for bank in range(3)]
need(lambda: has(3, program=OLD), "the banks")
run("stop", program=OLD)[0] == 0 or no_scene("stop")
[it.wait(10) for it in replicas]
if not CONTROL:
    # Its machine reboots before the backup, so it runs for a moment. A second Ctrl-C to `up` leaves the same.
    it = replica(2, 0, program=OLD)
    need(lambda: log("b2-0").count("a replica listens") == 2, "the restart")
    it.terminate()
    it.wait(30)
os.rename(f"{top}/data", f"{top}/backup")

code, out, error = run("restore", "backup", "--dir", "data", "--name", "first", show=True)
if code != 0 or "b2-0" in out + error:
    verdict(False, "`restore` has said so")
for bank in range(3):
    replica(bank, 0)
is_up = until(lambda: has(3), 20)
verdict(
    not is_up, "the cluster runs" if is_up else log("b2-0").splitlines()[-1].replace(top, "")[:70]
)
