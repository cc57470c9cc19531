# A job's home fails it after 60 s without word of its `resume` (bank/resume/mod.rs). But pages with
# tables go through the client's own bank, and nothing reminds the home while one waits (loading.rs).
# Expected: `resume` waits out that bank's outage. Got: the job fails, as "cut short".
# CONTROL=1: the outage takes 20 s.
import os
import signal
import sys
import time

from rig import (
    CONTROL,
    create,
    has,
    log,
    need,
    no_scene,
    replica,
    run,
    start,
    status,
    top,
    verdict,
    worker,
    write,
)

prover = write(
    "prover.py",
    f"""
import sys
print("allback 2 first leaf", flush=True)
for line in sys.stdin:
    _, n, kind, _ = line.split(" ", 3)
    if kind == "leaf":
        open("{top}/running", "w").close()
        continue
    print(n, "put 1\\nx", end="", flush=True)
    sys.stdin.readline()
    for _ in range(4000):
        print(n, "spawn leaf tables=0 :", "1" * 50_000)
    print(n, "done", flush=True)
""",
)
for bank in range(2):
    create(bank, 1)
first, _ = (replica(bank, 0, "--copies", 1) for bank in range(2))
need(lambda: has(2), "the cluster")
time.sleep(2)
for job in (f"j{n}" for n in range(50)):
    run("submit", job, "first", 0)
    if (old := status(job)["id"]).startswith("1."):
        break
    run("cancel", job)
worker("w", "--bank", 1, "--slots", 1, "--", sys.executable, prover)
need(lambda: os.path.exists(f"{top}/running"), "the job's tasks")
run("suspend", job, "--to", "place", "--grace", "1s")[0] == 0 or no_scene("the suspend")
resume = start("resume", "allback", "resume", "place")
while status(job)["id"] == old and resume.poll() is None:
    pass
first.send_signal(signal.SIGSTOP)
time.sleep(3)
resume.poll() is None or no_scene("the resume was too quick")
time.sleep(17 if CONTROL else 65)
first.send_signal(signal.SIGCONT)
code = resume.wait(60)
verdict(code != 0, f"resume exited with {code}: {log('resume').splitlines()[-1]}")
