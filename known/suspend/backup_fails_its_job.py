# Promise: without room for a copy on a bank's disk, "`suspend` fails and the job goes on".
# Cause: a cut is copied until the replica is short of room, and only then dropped
# (crates/bank/src/server/frontier.rs). Its files stay until the next snapshot, which is not
# hastened unless over half of all blobs have gone (crates/replica/src/bridge.rs). So the replica
# stays short, and the next growth fails the job with the most on disk (frontier.rs).
# Expected: a job with 600 MB on a disk that has 950 MiB free, which grows by 1 MB a second,
# outlives `suspend --keep-running`, and is done.
# Got: the backup fails, and seconds later the job is `failed` for a full disk. There is no copy of
# it.
# CONTROL=1 makes no backup.
import atexit
import os
import shutil
import subprocess as sp
import sys
import time
import rig

program = rig.write(
    "program/tasks.py",
    f"""import allback, os, time

@allback.task
def grow(cx, n):
    if os.path.exists("{rig.TOP}/end"):
        return
    time.sleep(0 if n < 600 else 0.2)
    for _ in range(10 if n < 600 else 2):
        cx.spawn(leaf.options(slots=3), os.urandom(100_000))
        cx.add("spawned")
    cx.spawn(grow, n + 1)

@allback.task
def leaf(cx, state):
    cx.add("leaves")
""",
)
disk = f"{rig.TOP}/c7400/b0-0"
os.makedirs(disk)
sp.run(["mount", "-t", "tmpfs", "-o", "size=3g,mode=700", "tmpfs", disk], check=True)
atexit.register(sp.run, ["umount", "-l", disk])
c = rig.Cluster(
    slots=2, bank_flags=["--frontier-mb", 64]
)  # Too few slots for `leaf`, so that those wait.
c.must("submit", "job", "grow", "[0]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"] > 610, 100, 0.5)
sp.run(
    ["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (950 << 20)}", disk], check=True
)
time.sleep(2)
assert c.status("job")["verdict"] is None

if not rig.CONTROL:
    print(
        "backup:", c.run("suspend", "job", "--to", f"{rig.TOP}/place", "--keep-running", timeout=60)
    )
    time.sleep(1)
print(shutil.disk_usage(disk).free >> 20, "MiB are free")
code, out, _ = c.run("wait", "job", "--timeout", "40s")
if code == 5:
    rig.write("end", "")
    c.slots = 6
    c.add_worker()
    code, out, _ = c.run("wait", "job", "--timeout", "80s")
print(out)
sys.exit({0: 0, 3: 1}.get(code, 2))
