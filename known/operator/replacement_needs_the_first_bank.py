# An empty replica can ask only its --join who is revoked, and turns its own leader away meanwhile.
# Replicas have credentials of their own. While the first bank is down, a seat of bank 1 gets an empty folder.
# CONTROL=1: the first bank is up.
import os
import shutil

from rig import CONTROL, create, has, log, need, replica, run, top, until, verdict

keys = f"{top}/keys"
run("credentials", keys)
os.environ["ALLBACK_CREDENTIALS"] = keys
for n in range(3):
    run("credentials", keys, "--add", f"r{n}", "--role", "replica")
own = lambda bank, n: replica(bank, n, "--credentials", f"{keys}/r{n}")
create(0, 1)
create(1)
first, nodes = own(0, 0), [own(1, n) for n in range(3)]
need(lambda: has(4), "two banks")
for it in [nodes[2]] + [first] * (not CONTROL):
    it.kill()
    it.wait()
shutil.rmtree(f"{top}/data/b1-2")
own(1, 2)
is_filled = until(
    lambda: any(
        it.startswith("snapshot")
        for it in os.path.isdir(f"{top}/data/b1-2") and os.listdir(f"{top}/data/b1-2") or []
    ),
    25,
)
verdict(not is_filled, log("b1-2").splitlines()[-1])
