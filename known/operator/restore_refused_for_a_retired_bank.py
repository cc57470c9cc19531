# Promise: the backup of a stopped cluster can be restored.
# Cause: a retired bank's folders are never stopped, and stay in the folder of `up`. `restore`
# counts those of another release against the others, across all banks
# (crates/cli/src/commands/restore.rs).
# Expected: it restores. Got: this release asks for the old one, and the old one for this one.
import json
import os
import time

from rig import CONTROL, need, no_scene, run, start, top, verdict

OLD = "allback-6d647472"
prover = os.path.abspath(os.path.join(os.path.dirname(__file__), "rig_prover.sh"))


def up(program, folder):
    it = start(
        "up",
        program,
        "up",
        "--dir",
        folder,
        "--banks",
        2,
        "--workers",
        2,
        "--slots",
        1,
        "--",
        program,
        "worker",
        "--",
        "sh",
        prover,
    )
    need(lambda: os.path.exists(f"{top}/{folder}/cluster.json"), f"{program} up")
    os.environ["ALLBACK_JOIN"] = json.load(open(f"{top}/{folder}/cluster.json"))["join"]
    return it


cluster = up(OLD, "c")
run("submit", "job", "answer", "0", "--wait", program=OLD)[0] == 0 or no_scene("the job")
CONTROL or run("retire", 1, program=OLD, show=True)[0] == 0 or no_scene("retire")
time.sleep(2)
run("stop", program=OLD)[0] == 0 or no_scene("the first stop")
cluster.wait(30)
cluster = up("allback", "c")
run("stop", show=True)[0] == 0 or no_scene("the second stop")
cluster.wait(30)
run("-a", "c", "backup", program="cp")

if run("restore", "backup", "--dir", "restored", "--name", "first", show=True)[0] != 0:
    run("restore", "backup", "--dir", "restored", "--name", "first", program=OLD, show=True)
    verdict(True, "this release refuses the backup of a cluster that it has itself stopped")
up("allback", "restored")
verdict('"result":42' not in run("wait", "job", "--json")[1], "the backup was restored")
