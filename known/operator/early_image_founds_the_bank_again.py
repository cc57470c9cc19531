# An image of a disk from just after `bank create` comes back. The other two founders have handed over
# their seats and were wiped, so the three disks are byte for byte those of a new bank.
# Needs loop devices. CONTROL=1: a replica that has a seat now is started first.
import atexit
import subprocess
import time

from rig import CONTROL, create, need, no_scene, replica, run, started, status, top, until, verdict


def sh(line):
    subprocess.run(line, shell=True, cwd=top, check=True)


sh("truncate -s 1G disk && mkfs.ext4 -q disk && mkdir -p data/b0-0")
sh("mount -o loop disk data/b0-0")
atexit.register(sh, "umount --lazy data/b0-0")
create(0)
sh("umount data/b0-0 && cp --sparse=always disk image && mount -o loop disk data/b0-0")
nodes = [replica(0, n) for n in range(5)]
need(lambda: (now := status()) and len(now["banks"][0]["replicas"]) == 5, "the spares")
time.sleep(1)
for n in 1, 2:
    nodes[n].terminate()
    nodes[n].wait() == 0 or no_scene("a hand-over")
    sh(f"rm -r data/b0-{n}")
run("submit", "job", "t", 1)[0] == 0 or no_scene("a job")
for it in started:
    it.kill()
    it.wait()
sh("umount --lazy data/b0-0 && mount -o loop image data/b0-0")
for n in [3, 4] * CONTROL + [0, 1, 2]:
    replica(0, n)
    time.sleep(CONTROL)
now = until(status, 20)
verdict(bool(now) and not now["jobs"], f"it has {len(now['jobs'])} of 1 jobs" if now else "it waits")
