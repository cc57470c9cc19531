# Promise: docs/security.md: a client's task sees none of the higher keys. But `up` cannot find a backup
# that is not beside its folder and was never restored.
# CONTROL=1: the backup is deleted before the start.
import os
import shutil
import signal
import subprocess

from rig import CONTROL, as_task, top, up, verdict

owner, about = up("--tls", "--allow-programs")
owner.send_signal(signal.SIGINT)
owner.wait()
os.mkdir(f"{top}/backups")
subprocess.run(["cp", "-a", f"{top}/cluster", f"{top}/backups/monday"], check=True)
if CONTROL:
    shutil.rmtree(f"{top}/backups")
up("--tls", "--allow-programs")
said = as_task(f"cat {top}/backups/*/credentials/ca.key 2>/dev/null | grep -c BEGIN")
verdict(said != "0", f"the task read {said} copies of the cluster's ca.key")
