# Three workers with 100 tables get 8 s of notice. Of six successors, CUT (5) are behind a narrow link that fails 0.7 s later. The rest are well.
# Needs tc and nft. CONTROL=1: that link is sound.
import os
import subprocess
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, start, top, until, verdict

here = os.path.dirname(os.path.abspath(__file__))
env = lambda name, default: int(os.environ.get(name, default))
NEW, CUT, NOTICE = (
    [f"{'abc'[n % 3]}{2 + n // 3}" for n in range(env("NEW", 6))],
    env("CUT", 5),
    env("NOTICE", 8),
)
sh = lambda line: subprocess.run(line, shell=True, check=True)
files = lambda name: {
    it for it in os.listdir(f"{top}/data/{name}/tables") if it.replace(".", "").isdigit()
}


def node(name, *flags):
    return start(
        name,
        "allback",
        "worker",
        "--dir",
        f"{top}/data/{name}",
        "--domain",
        name[0],
        "--host-label",
        name,
        "--slots",
        1,
        *flags,
        "--",
        "sh",
        f"{here}/../tables/rig_prover.sh",
    )


create(0, 1)
replica(0, 0)
old = [node(it, "--drain-timeout", f"{NOTICE}s") for it in ["a1", "b1", "c1"]]
need(lambda: has(1, 3), "workers")
time.sleep(1.5)
run("submit", "job", "keep", "[100,1100000]", "--wait")[0] == 0 or no_scene("the puts")
tables = files("a1")
if not CONTROL:
    sh("ip link set lo mtu 1500 gso_max_segs 1; tc qdisc add dev lo root handle 1: htb")
    sh(
        "tc class add dev lo parent 1: classid 1:1 htb rate 200kbit quantum 1500; tc qdisc add dev lo parent 1:1 pfifo limit 200"
    )
    for n in range(CUT):
        sh(f"tc filter add dev lo parent 1: u32 match ip dport {7600 + n} 0xffff flowid 1:1")
for n, it in enumerate(NEW):
    node(it, "--listen", f"127.0.0.1:{7600 + n}")
need(lambda: has(1, 3 + len(NEW)), "successors")
time.sleep(1.5)
began = time.time()
for it in old:
    it.terminate()
time.sleep(0.7)
ports = f"7600-{7599 + CUT}"
CONTROL or sh(
    f"nft 'table ip cut {{ chain in {{ type filter hook input priority 0; tcp dport {ports} drop; tcp sport {ports} drop; }}; }}'"
)
lost = lambda: tables.difference(*map(files, NEW))
until(lambda: not lost(), NOTICE + 1)
took = time.time() - began
codes = [it.wait() for it in old]
verdict(
    bool(lost()),
    f"{len(lost())} of {len(tables)} tables have no copy on any successor after {took:.1f} s; exit codes {codes}",
)
