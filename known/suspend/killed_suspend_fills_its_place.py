# Promise: after a `suspend` that was cut short, repeating it is harmless.
# Cause: the objects of such a try are neither reused nor removed until a later one is whole. A try
# that fails removes only its own (crates/place/src/draft.rs).
# Expected: a job of 400 MB is suspended to an empty place with 520 MB of room, also after one
# Ctrl-C.
# Got: every further try fails with `No space left on device`, though the place holds no copy.
# CONTROL=1 has no Ctrl-C.
import atexit
import os
import shutil
import signal
import subprocess as sp
import sys
import rig

program = rig.write(
    "program/tasks.py",
    """import allback, os

@allback.task
def root(cx, n):
    cx.spawn(read.options(slots=3), cx.put(os.urandom(10_000_000)))
    if n > 1:
        cx.spawn(root, n - 1)

@allback.task
def read(cx, table):
    pass
""",
)
c = rig.Cluster(workers=1, slots=2)
c.must("submit", "job", "root", "[40]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"] == 40, 120)
place = f"{rig.TOP}/place"
os.mkdir(place)
sp.run(["mount", "-t", "tmpfs", "-o", "size=520000000", "tmpfs", place], check=True)
atexit.register(sp.run, ["umount", "-l", place])
if not rig.CONTROL:
    first = c.begin("suspend", "job", "--to", place)
    rig.until(lambda: shutil.disk_usage(place).used > 200e6, every=0.001)
    first.send_signal(signal.SIGINT)
    assert first.wait() != 0, "`suspend` was too quick"
for _ in range(3):
    code, out, err = c.run("suspend", "job", "--to", place)
    print(
        f"exit code {code}, {shutil.disk_usage(place).used // 10**6} MB in the place:",
        out,
        err[-120:],
    )
    if code == 0:
        sys.exit(0)
sys.exit(1 if "No space" in err else 2)
