# `Placer::inquire` (catalog/src/placer/saving.rs) waits for each keeper whose bank is not away. The
# answer comes on the link that the keeper's bank dials, and `Peer::is_away` sees only the other link.
# Here bank 1 cannot dial bank 0, and has one of three disks. CONTROL=1: no cut.
import sys
import time

from rig import CONTROL, create, cut, has, log, narrow, need, no_scene, replica, start, until
from rig import verdict, worker

for bank in 0, 1:
    create(bank, 1)
    replica(bank, 0, "--one-home", group=7000 + bank)
for n in range(3):
    narrow(7500 + n, 4)
    flags = "--bank", n // 2, "--listen", f"127.0.0.1:{7500 + n}"
    worker(f"k{n}", "--tables-only", *flags, is_far=True)
need(lambda: has(2, 3), "the cluster")
time.sleep(1.5)
CONTROL or cut(7001, 0)
time.sleep(6)
PUT = "import os, allback; allback.Client().put(os.urandom(6_000_000))"
puts = [start("put", sys.executable, "-c", PUT) for _ in range(4)]
until(lambda: None not in [it.poll() for it in puts], 22)
codes = [it.poll() for it in puts]
any(codes) and no_scene(log("put"))
verdict(None in codes, f"{codes.count(0)} of 4 puts have returned")
