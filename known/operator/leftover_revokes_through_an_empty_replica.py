# A replica that has outlived a backup tells an empty one of a later revocation. That has no lineage to tell the
# leftover by, notes the word for good, and passes it on (replica/src/revocations.rs: ask, learn).
# CONTROL=1: the leftover is not running when the empty one starts.
import os
import shutil
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, top, until, verdict


def must(*words):
    code, _, error = run(*words)
    code == 0 or no_scene(error)


def end(*processes):
    for it in processes:
        it.kill()
        it.wait()


must("credentials", "cr")
must("credentials", "cr", "--add", "bob", "--role", "operator")
os.environ["ALLBACK_CREDENTIALS"] = f"{top}/cr"
create(0)
banks = [replica(0, n) for n in range(3)]
need(lambda: has(3), "a bank")
must("stop")
end(*banks)
shutil.copytree(f"{top}/data", f"{top}/backup")
banks = [replica(0, n) for n in range(3)]
need(lambda: has(3), "the restart")
must("revoke", "cr/bob")
need(lambda: os.path.exists(f"{top}/data/b0-2/revoked"), "the third seat's note")

# The second seat's backup is missing, and the third machine is overlooked at first.
end(*banks[: 3 if CONTROL else 2])
shutil.rmtree(f"{top}/data/b0-1")
replica(0, 1)
time.sleep(3)
end(banks[2])
for n in 0, 2:
    shutil.rmtree(f"{top}/data/b0-{n}")
    must("restore", f"backup/b0-{n}", "--dir", f"data/b0-{n}", "--name", "monday")
    replica(0, n)
need(lambda: has(3), "the restored bank")
as_bob = "status", "--connect-timeout", "3s", "--credentials", "cr/bob"
verdict(not until(lambda: run(*as_bob)[0] == 0, 10), run(*as_bob)[2] or "bob is let in")
