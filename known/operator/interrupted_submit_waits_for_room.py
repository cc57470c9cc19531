# A submit that is refused for room is repeated for 8 s, also if its caller has given up. CONTROL=1 sends no Ctrl-C.
import atexit
import os
import signal
import subprocess
import threading
import time

import allback
from rig import CONTROL, create, has, need, replica, top, verdict, worker


def sh(line):
    subprocess.run(line, shell=True, check=True, cwd=top)


sh("mkdir -p data && mount -t tmpfs -o size=200m tmpfs data")
atexit.register(sh, "umount -l data")
create(0, 1)
replica(0, 0)
worker("w")
need(lambda: has(1, 1), "a cluster")
client = allback.Client()
sh("fallocate -l $(($(df --output=avail -m data | tail -1) - 50))M data/other")
time.sleep(3)
if not CONTROL:
    threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
try:
    client.submit_json("job", "any", 0)
except (KeyboardInterrupt, allback.errors.Refused) as error:
    print(type(error).__name__)
need(lambda: not client.jobs(), "a refusal")
sh("rm data/other")
time.sleep(6)
verdict(bool(client.jobs()), f"{len(client.jobs())} jobs have started")
