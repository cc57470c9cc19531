# A client waits for a bank's page without a limit, and renews the job's one cut meanwhile. So no other backup can begin either.
# CONTROL=1 cuts nothing.
import os
import time

from rig import (
    CONTROL,
    create,
    cut,
    has,
    need,
    replica,
    run,
    start,
    status,
    top,
    verdict,
    worker,
    write,
)

create(0, 1), create(1, 1)
for bank in 0, 1:
    replica(bank, 0, "--one-home")
line = 'echo allback 2 go; while read -r _ n _; do sleep 0.1; echo "$n spawn go key=$RANDOM : 0"; echo "$n done"; done'
for n in range(4):
    worker(f"w{n}", "--bank", n % 2, "--", "bash", write("line.sh", line))
need(lambda: has(2, 4), "a cluster")
run("submit", "job", "go", 0)
flags = "wait", "job", "--back-up-to", f"{top}/place", "--every", "1s"
start("first", "allback", *flags, group=7000)
need(lambda: (status("job")["protection"] or {}).get("has_backup"), "a backup")
start("second", "allback", *flags)
time.sleep(3)
if not CONTROL:
    cut(7000, 1)
time.sleep(10)
before = os.listdir(f"{top}/place/manifests")
time.sleep(25)
is_stuck = os.listdir(f"{top}/place/manifests") == before
verdict(is_stuck, f"the client that reaches every bank has made {'no' if is_stuck else 'a'} backup")
