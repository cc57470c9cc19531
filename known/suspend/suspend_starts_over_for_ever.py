# Promise: a link of over 2 MB/s is no fault, and a `suspend` either ends or lets its job go on.
# Cause: crates/allback/src/client/suspend.rs sends the next renewal only after the answer to the
# last, which waits on the same connection behind 8 pages. A page may have 6 MB, so the lease of 10
# s ends, and it starts over without any bound.
# Expected: 24 open scopes with 3 MB of results each are suspended over a link of 2.3 MB/s in about
# 35 s.
# Got: `starting over` every 22 s, for ever, and each try pauses the job.
# CONTROL=1 has the same link and bytes, in 240 scopes.
import subprocess as sp
import sys
import rig

scopes = 240 if rig.CONTROL else 24
program = rig.write(
    "program/tasks.py",
    f"""import allback, os

@allback.task
def root(cx):
    for _ in range({scopes}):
        with cx.scope(nothing):
            cx.spawn(emit)
            cx.spawn(nothing.options(slots=3))  # No worker has so many, so the scope stays open.

@allback.task
def emit(cx):
    for _ in range({720 // scopes}):
        cx.emit(os.urandom(100_000))

@allback.task
def nothing(cx):
    pass
""",
)
c = rig.Cluster(slots=2)
c.must("submit", "job", "root", "[]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"] == 1 + scopes)
for it in [
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 2300kbps quantum 1500",
    "tc qdisc add dev lo parent 1:1 pfifo limit 50",
    f"tc filter add dev lo parent 1: u32 match ip sport {c.port} 0xffff flowid 1:1",
]:
    sp.run(it.split(), check=True)
code, out, err = c.run("suspend", "job", "--to", f"{rig.TOP}/place", timeout=120)
print("no end after 120 s" if code is None else f"exit code {code}", out, err, sep="\n")
sys.exit(0 if code is not None else 1 if err.count("starting over") >= 2 else 2)
