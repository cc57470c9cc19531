# A leader that is elected while another bank is out of its reach knows none of that bank's disks, and calls them lost.
# CONTROL=1 leaves out the election.
import os
import time

import allback
from rig import CONTROL, address, create, cut, has, need, replica, run, verdict, worker

create(0, 1), create(1, 1)
first, _ = (replica(bank, 0, "--one-home", group=7000 + bank) for bank in (0, 1))
os.environ["ALLBACK_JOIN"] = f"{address(0, 0)},{address(1, 0)}"
for n in range(3):
    worker(f"keeper{n}", "--bank", 1, "--tables-only")
need(lambda: has(2, 3), "a cluster")
# A table's home is the bank that its client has joined.
for n in range(4):
    with allback.Client(ship=False) as client:
        client.pin(f"table{n}", client.put(bytes(1 << 20)))
cut(7000, 1), cut(7001, 0)
if not CONTROL:
    first.kill(), first.wait()
    replica(0, 0, "--one-home", group=7000)
need(lambda: has(2, 3), "both banks")
time.sleep(8)
said = run("write-off", "disks", "--lost", show=True)[1]
verdict(said.startswith("Wrote off"), f"with all disks alive, it says {said!r}")
