# A worker is cut off from all other disks while its task puts. Needs nft. Expected: Stalled after about 4 s. CONTROL=1: the cut comes before any connection.
import os
import subprocess
import time

from rig import CONTROL, create, has, log, need, replica, run, verdict, worker

here = os.path.dirname(os.path.abspath(__file__))
create(0, 1)
replica(0, 0)
for n, name in enumerate("abcd"):
    prover = (
        [f"{here}/../tables/rig_prover.sh"]
        if name == "a"
        else ["-c", "echo allback 2 other; while read x; do :; done"]
    )
    worker(name, "--listen", f"127.0.0.1:{7600 + n}", "--slots", 1, "--", "sh", *prover)
need(lambda: has(1, 4), "workers")
time.sleep(2)
CONTROL or run("submit", "warm", "keep", "[20,2000000]", "--wait")
subprocess.run(
    [
        "nft",
        "table ip cut { chain in { type filter hook input priority 0; tcp dport 7601-7603 drop; }; }",
    ],
    check=True,
)
run("submit", "job", "keep", "[1,2000000]")
began = time.time()
need(lambda: "has stalled" in log("a"), "no stall")
verdict(time.time() - began > 9, f"Stalled came after {time.time() - began:.1f} s")
