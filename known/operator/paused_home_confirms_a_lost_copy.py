# A leader that wakes up may read a put's queued report of its copies before the hang-up of a disk that has gone since. It depends on that order.
# CONTROL=1 has that disk go during the put, without a pause.
import glob
import shutil
import signal
import subprocess
import threading
import time

import allback
from rig import CONTROL, create, has, need, replica, top, until, verdict, worker


def copies(name: str) -> list[str]:
    return glob.glob(f"{top}/data/{name}/tables/[0-9]*.*[0-9]")


create(0, 1)
home = replica(0, 0)
lasting = worker("lasting", "--tables-only")
for name in "spot0", "spot1":
    worker(name, "--tables-only", host="spot")
need(lambda: has(1, 3), "a cluster")
client = allback.Client(ship=False)
subprocess.run(
    "tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 50ms".split(), check=True
)
put = threading.Thread(
    target=lambda: client.pin("table", client.put(bytes(12_000_000))), daemon=True
)
put.start()
time.sleep(1)
if not CONTROL:
    home.send_signal(signal.SIGSTOP)
    need(lambda: all(map(copies, ["lasting", "spot0", "spot1"])), "three copies")
    time.sleep(1)
lasting.kill(), lasting.wait()
shutil.rmtree(f"{top}/data/lasting")
time.sleep(5)
home.send_signal(signal.SIGCONT)
has_returned = until(lambda: not put.is_alive(), 5)
verdict(
    has_returned,
    f"with all copies in one domain, the put has {'' if has_returned else 'not '}returned",
)
