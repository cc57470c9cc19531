# Promise: if a disk has no room, `stop` fails and has stopped nothing.
# Cause: each replica compares its own need with all that is free (crates/replica/src/room.rs), also
# if several share the disk, as all of `up` do. Expected: a refusal, or a cluster that starts. Got:
# success, and then "No space left on device".
import atexit
import json
import os
import sys
import time

from rig import CONTROL, has, log, need, no_scene, run, start, top, until, verdict, write

os.mkdir(f"{top}/disk")
run("-t", "tmpfs", "-o", "size=2g", "tmpfs", "disk", program="mount")[0] == 0 or no_scene("mount")
atexit.register(run, "-l", "disk", program="umount")
write(
    "prover.py",
    """import base64, os, sys
print("allback 2 task", flush=True)
for line in sys.stdin:
    for _ in range(40):
        print(line.split()[1], 'emit : "%s"' % base64.b85encode(os.urandom(600_000)).decode())
    print(line.split()[1], "done", flush=True)""",
)


def up():
    it = start(
        "up",
        "allback",
        "up",
        "--dir",
        "disk/c",
        "--banks",
        1,
        "--workers",
        1,
        "--slots",
        1,
        "--",
        "allback",
        "worker",
        "--",
        sys.executable,
        f"{top}/prover.py",
    )
    need(lambda: os.path.exists(f"{top}/disk/c/cluster.json"), "up")
    os.environ["ALLBACK_JOIN"] = json.load(open(f"{top}/disk/c/cluster.json"))["join"]
    return it


cluster = up()
run("submit", "job", "task", "0", "--wait")[0] == 0 or no_scene("a job with 30 MB of results")
cluster.terminate()
cluster.wait(60)
cluster = up()
free = os.statvfs(f"{top}/disk")
run(
    "-l",
    free.f_bavail * free.f_frsize - ((400 if CONTROL else 75) << 20),
    "disk/other",
    program="fallocate",
)
time.sleep(1)

code = run("stop", show=True)[0]
if code == 0:
    cluster.wait(30)
    cluster = start("up", *cluster.args)
is_up = until(lambda: has(3, 1), 30)
print(log("up").replace(top, "").splitlines()[-1][:250])
verdict(
    not is_up,
    f"`stop` has exited with {code}, and the cluster {'runs' if is_up else 'does not start'}",
)
