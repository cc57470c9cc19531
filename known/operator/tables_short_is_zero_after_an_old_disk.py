# `status` counts no table as short after a worker has come back on an old disk. The count goes by the last sweep and
# by which disks are listed, and not by the copies that a disk lacks or has reported lost since.
import glob
import os
import shutil
import time

import allback
from rig import CONTROL, create, has, need, replica, status, top, verdict, worker

create(0)
for n in range(3):
    replica(0, n)
workers = [worker(name, "--slots", 1) for name in "abc"]
need(lambda: has(3, 3), "a cluster")
client = allback.Client()
client.pin("first", client.put(os.urandom(1 << 20)))
shutil.copytree(f"{top}/data/c", f"{top}/old")
for n in range(20):
    client.pin(f"t{n}", client.put(os.urandom(1 << 20)))
# It does not show if a sweep, of which there is one every 4 s, falls into the worker's absence.
for pause in 6, 2.7, 2.7, 2.7, 2.7, 2.7, 2.7:
    time.sleep(pause)
    before = {it["id"] for it in status()["banks"][0]["workers"]}
    workers[2].kill()
    workers[2].wait()
    if not CONTROL:
        shutil.rmtree(f"{top}/data/c")
        shutil.copytree(f"{top}/old", f"{top}/data/c")
    workers[2] = worker("c", "--slots", 1)
    need(
        lambda: {it["id"] for it in status()["banks"][0]["workers"]} - before,
        "the worker's return",
    )
    start, wrong = time.time(), []
    while time.time() < start + 6:
        short = status()["banks"][0]["tables_short"]
        copies = len(glob.glob(f"{top}/data/c/tables/0.*"))
        if short == 0 and copies < 21:
            wrong.append((round(time.time() - start, 1), 21 - copies))
        time.sleep(0.2)
    if wrong:
        break
verdict(
    bool(wrong),
    f"`tables_short` was 0 at these (seconds after its return, tables with two copies): {wrong[:1] + wrong[-1:]}",
)
