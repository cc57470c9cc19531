# `drain --wait` judges each table that has an absent disk, which might be on that host. So while the only lasting machine is dead, no host can be drained.
# CONTROL=1 keeps that machine.
import time

import allback
from rig import CONTROL, create, has, need, replica, run, verdict, worker

create(0, 1)
replica(0, 0)
lasting = worker("lasting")
for name in "spot0", "spot1", "spot2":
    worker(name, host="spot")
worker("bare", disk=False)
need(lambda: has(1, 5), "a cluster")
with allback.Client(ship=False) as client:
    client.pin("table", client.put(bytes(1 << 20)))
if not CONTROL:
    lasting.kill()
time.sleep(6)
code = run("drain", "bare", "--wait", "--timeout", "30s", show=True)[0]
verdict(code != 0, f"the drain of a machine without a disk exits with {code}")
