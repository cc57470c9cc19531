# Promise: The owner moves a replica's folder aside, to start it on an empty one as docs/banks.md
# advises. Tasks then see that bank's folder, and may write to it.
# CONTROL=1: the replica is only killed.
import os
import signal
import time

from rig import CONTROL, as_task, has, need, no_scene, up, verdict

owner, about = up("--tls", "--allow-programs")
seat = about["processes"][0]


def look():
    return as_task(
        f"test -s {seat['dir']}/end-of-log && test -w {seat['dir']}/end-of-log && echo seen || echo hidden"
    )


look() == "hidden" or no_scene("no shield")
owner.send_signal(signal.SIGSTOP)
os.kill(seat["pid"], signal.SIGKILL)
time.sleep(0.5)
CONTROL or os.rename(seat["dir"], seat["dir"] + ".bad")
owner.send_signal(signal.SIGCONT)
time.sleep(2)
need(lambda: has(3, 1), "healthy")
said = look()
verdict(said == "seen", f"the replica's log is {said}")
