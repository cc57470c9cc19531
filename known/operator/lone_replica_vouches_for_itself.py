# A replica that starts asks its peers who is revoked, and counts addresses, not seats.
# If its --join is a name that also leads to itself, as in deploy/kubernetes, it takes its own word.
# CONTROL=1: --join is spelt as the seats are.
import os
import time

from rig import CONTROL, address, create, has, need, replica, run, seats, top, verdict

keys = f"{top}/keys"
run("credentials", keys)
os.environ["ALLBACK_CREDENTIALS"] = keys
run("credentials", keys, "--add", "former", "--role", "replica")
create(0)
nodes = [replica(0, n) for n in range(3)]
need(lambda: has(3), "a bank")
nodes[0].kill()
nodes[0].wait()
need(lambda: run("revoke", f"{keys}/former")[0] == 0, "revoke")
for it in nodes:
    it.kill()
    it.wait()
replica(0, 0, "--join", seats(0) if CONTROL else seats(0).replace("127.0.0.1", "localhost"))
time.sleep(3)
said = run(
    "bank",
    "disk-gone",
    address(0, 0),
    "--peers",
    address(0, 0),
    "--credentials",
    f"{keys}/former",
    seconds=40,
    show=True,
)[2]
verdict(
    "its disk is not gone" in said,
    "the revoked credential was " + ("answered" if "not gone" in said else "kept out"),
)
