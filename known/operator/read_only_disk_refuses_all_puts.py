# A disk that its kernel has made read-only after an error fails every write, but passes the probe, which only opens a file
# for reading. So it is never given up, its domain never counts as gone, and every put is refused for good.
# To fail the probe would put its copies out of reach, and they may be the last. Needs a loop device. CONTROL=1: no error.
import atexit
import subprocess
import time

import allback
from rig import (
    CONTROL,
    create,
    has,
    need,
    no_scene,
    replica,
    status,
    top,
    verdict,
    worker,
)


def sh(line):
    subprocess.run(line, shell=True, check=True, cwd=top)


sh(
    "mkdir -p data/c && truncate -s 2G c.img && mkfs.ext4 -q -J size=8 c.img && mount -o loop,errors=remount-ro,noinit_itable c.img data/c"
)
atexit.register(sh, "umount -l data/c")
create(0)
for n in range(3):
    replica(0, n)
for name in "a", "a2", "b", "b2", "c":
    worker(name, "--slots", 1, host=name[0])
need(lambda: has(3, 5), "a cluster")
client = allback.Client()
client.pin("before", client.put(b"before"))
if not CONTROL:
    sh(
        "mount -o remount,abort data/c"
    )  # What ext4 does by itself after an I/O error in its journal.
    try:
        open(f"{top}/data/c/test", "w")
        no_scene("the disk still takes writes")
    except OSError as error:
        print("writes give:", error.strerror)
end, last = time.time() + 45, None
while time.time() < end:
    try:
        client.put(b"after")
        verdict(False, "the put went through")
    except allback.TablesFull as error:
        last = error
now = status()
verdict(
    True,
    f"45 s later, with four sound disks in two domains: {last}; tables_short {now['banks'][0]['tables_short']}; {[it['what'] for it in now['waits']]}",
)
