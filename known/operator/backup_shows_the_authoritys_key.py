# Promise: The steps of docs/backups.md under `up --tls --allow-programs` leave the live ca.key
# where a client's task reads it: in the backup, and in cluster.old.
# CONTROL=1: the two copies are deleted before the start.
import os
import shutil
import signal
import subprocess

from rig import CONTROL, as_task, no_scene, run, top, up, verdict

owner, about = up("--tls", "--allow-programs")
owner.send_signal(signal.SIGINT)
owner.wait()
subprocess.run(["cp", "-a", f"{top}/cluster", f"{top}/monday"], check=True)
os.rename(f"{top}/cluster", f"{top}/cluster.old")
run("restore", "monday", "--dir", "cluster", "--name", "first", show=True)[0] == 0 or no_scene(
    "restore"
)
if CONTROL:
    shutil.rmtree(f"{top}/monday")
    shutil.rmtree(f"{top}/cluster.old")
up("--tls", "--allow-programs")
said = as_task(f"cat {top}/*/credentials/ca.key 2>/dev/null | grep -c BEGIN")
verdict(said != "0", f"the task read {said} copies of the cluster's ca.key")
