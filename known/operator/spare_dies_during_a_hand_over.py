# A change of seats needs a majority of the old and of the new, and is never given up
# (consensus/src/node/seats.rs). The spare's syncs are slow, so that it can be killed half way.
# Needs cc. CONTROL=1: it lives.
import os
import subprocess

from rig import CONTROL, create, has, log, need, replica, run, seats, start, top, until, verdict, write

source = write("slow.c", "#include <unistd.h>\nint fdatasync(int fd) { return usleep(600000); }\n")
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{top}/slow.so", source], check=True)
create(0, 1)
replica(0, 0)
os.environ["LD_PRELOAD"] = f"{top}/slow.so"
spare = replica(0, 1)
del os.environ["LD_PRELOAD"]
need(lambda: has(2), "a spare")
os.environ["ALLBACK_JOIN"] = seats(0)
start("drain", "allback", "drain", "b0-0")
need(lambda: "joint=true" in log("b0-0"), "the change")
CONTROL or spare.kill()
replica(0, 2)
serves = until(lambda: run("submit", "job", "t", 0, seconds=20)[0] == 0, 35)
verdict(not serves, "the bank takes " + ("a job" if serves else "no job"))
