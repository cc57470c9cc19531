# Of three workers, c's disk gives I/O errors. 5 s later, when c has long logged that, a and b are drained.
# Expected: their folders are still needed. DRAIN=1 uses `drain --wait` in place of SIGTERM. CONTROL=1: the notice comes after 20 s.
# ELECTION=3: the bank's leader is restarted three times while they wait.
import os
import shutil
import time
import rig

import subprocess


def scene(c):
    c.bank(0, 3)
    c.disk("c", "200M")
    for name in "abc":
        c.worker(name)
    c.await_workers(3)
    c.put_for_later("job", 5, 2_000_000)
    c.break_disk("c")
    time.sleep(20 if rig.CONTROL else 2.5 if os.environ.get("ELECTION") else 5)
    print("c says:", *[it for it in c.log("c").splitlines() if "is failing" in it][:1])
    if os.environ.get("DRAIN"):
        code = subprocess.run("allback drain a b --wait --timeout 30s".split()).returncode
        codes = dict(a=code, b=code)
    else:
        for name in "ab":
            c.processes[name].terminate()
        for _ in range(int(os.environ.get("ELECTION", 0))):
            leader = next(
                n for n, it in enumerate(c.status()["banks"][0]["replicas"]) if it["leads"]
            )
            c.kill(f"bank0-{leader}")
            c.start(f"bank0-{leader}")
            time.sleep(3.3)
        codes = {name: c.processes[name].wait(60) for name in "ab"}
    print("exit codes:", codes)
    os.environ["USES"] = "1"
    for name, code in codes.items():
        c.kill(name)
        if code == 0:
            shutil.rmtree(c.top / name)
        c.start(name)
    if c.wait("job", 30) != 0:
        rig.need(not any(map(c.files, "ab")), "the job is not done, but a copy is left")
        print(c.first_wait())
        return (
            "both folders were said to be needless, and had the last copies: 5 of 5 tables are lost"
        )


rig.main(scene)
