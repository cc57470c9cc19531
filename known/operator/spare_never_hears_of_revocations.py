# Promise: docs/security.md: "The other nodes hear of it in a moment ... and refuse new ones". A
# spare that is in touch with its leader never does.
# CONTROL=1: the same is asked of a replica with a seat.
import os
import time

from rig import CONTROL, address, create, need, no_scene, replica, run, status, top, verdict

keys = f"{top}/keys"
run("credentials", keys)
os.environ["ALLBACK_CREDENTIALS"] = keys
for name, role in [("old-replica", "replica"), ("old-operator", "operator")]:
    run("credentials", keys, "--add", name, "--role", role)
create(0)
nodes = [replica(0, n) for n in range(4)]
need(
    lambda: (
        (now := status()) and len([it for it in now["banks"][0]["replicas"] if it["host"]]) == 4
    ),
    "a spare",
)
for name in ["old-replica", "old-operator"]:
    run("revoke", f"{keys}/{name}", show=True)[0] == 0 or no_scene("revoke")
time.sleep(10)
asked = address(0, 1 if CONTROL else 3)
one = run(
    "stop",
    "--join",
    asked,
    "--connect-timeout",
    "2s",
    "--credentials",
    f"{keys}/old-operator",
    show=True,
)
two = run(
    "bank",
    "disk-gone",
    address(0, 0),
    "--peers",
    asked,
    "--credentials",
    f"{keys}/old-replica",
    show=True,
)
three = run(
    "status",
    "--join",
    asked,
    "--connect-timeout",
    "3s",
    "--credentials",
    f"{keys}/old-operator",
    show=True,
)
print([it.poll() for it in nodes])
verdict(
    "revoked" not in two[2],
    "a revoked replica's credential was " + ("turned away" if "revoked" in two[2] else "let in"),
)
