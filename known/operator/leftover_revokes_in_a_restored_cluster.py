# A replica that has outlived a backup gives the restored ones its later revocations, for good: the word on who is
# revoked names no cluster (replica/src/revocations.rs: ask, learn).
# CONTROL=1: that replica is not running when the restored ones start.
import os
import shutil
import time

from rig import CONTROL, create, has, log, need, no_scene, replica, run, top, until, verdict, worker


def must(*words):
    run(*words, show=True)[0] == 0 or no_scene(words[0])


def end(*processes):
    for it in processes:
        it.kill()
        it.wait()


must("credentials", "cr")
os.environ["ALLBACK_CREDENTIALS"] = f"{top}/cr"
create(0)
banks, first = [replica(0, n) for n in range(3)], worker("w")
need(lambda: has(3, 1), "a cluster")
must("stop")
end(first, *banks)
shutil.copytree(f"{top}/data", f"{top}/backup")
banks = [replica(0, n) for n in range(3)]
need(lambda: has(3), "the restart")
must("revoke", "cr/worker")  # The mistake that the restore is to undo.
time.sleep(1)

# The third machine is overlooked.
end(*banks[: 3 if CONTROL else 2])
for name in "b0-0", "b0-1", "w":
    shutil.rmtree(f"{top}/data/{name}")
    must("restore", f"backup/{name}", "--dir", f"data/{name}", "--name", "monday")
for n in 0, 1:
    banks[n] = replica(0, n)
    time.sleep(1.5)
# As the manual says: stop it, and restore its folder.
end(banks[2])
shutil.rmtree(f"{top}/data/b0-2")
must("restore", "backup/b0-2", "--dir", "data/b0-2", "--name", "monday")
banks[2] = replica(0, 2)
need(lambda: has(3), "the restored bank")
# Not even a restart of everything helps.
must("stop")
end(*banks)
for n in range(3):
    banks[n] = replica(0, n)
    time.sleep(1.5)
need(lambda: has(3), "the second restart")
again = worker("w")
until(lambda: again.poll() is not None or has(3, 1), 20)
time.sleep(2)
verdict(not has(3, 1), f"the restored worker: exit {again.poll()}, {log('w').splitlines()[-1]}")
