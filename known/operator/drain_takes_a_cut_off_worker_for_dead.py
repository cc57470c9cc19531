# A worker that was cut off before `drain --wait` has no open link, so it passes for dead if another on
# its host answers (cli/src/commands/drain/workers.rs). It never gets its notice, and takes copies again
# once it is back. The wipe that the command has allowed then loses them. CONTROL=1: no cut.
import os
import shutil
import subprocess

import allback
from rig import CONTROL, create, cut, has, need, no_scene, replica, run, status, top, until
from rig import verdict, worker

create(0, 1)
replica(0, 0)
for name in "a", "b", "c":
    worker(name, "--tables-only")
hosts = "d", "e", "f"
rack = [worker(it, "--tables-only", group=7000) for it in hosts]
for host in hosts:
    worker(f"beside-{host}", "--tables-only", host=host)
need(lambda: has(1, 9), "the cluster")
if not CONTROL:
    cut(7000, 0)
    need(lambda: has(1, 6), "the fences")
code, out, error = run("drain", *hosts, "--wait", show=True)
code is not None or no_scene("the drain")
code == 0 or verdict(False, "the drain has allowed no wipe")
subprocess.run(["nft", "delete table ip cut7000"], check=not CONTROL, capture_output=True)
until(lambda: has(1, 6), 8)
client = allback.Client()
for n in range(200):
    client.pin(f"p{n}", client.put(os.urandom(100_000)))
for it in rack:
    it.kill()
for host, it in zip(hosts, rack):
    it.wait()
    shutil.rmtree(f"{top}/data/{host}")
lost = until(lambda: status()["banks"][0]["tables_lost"], 8)
verdict(lost, f"{lost} of 200 pinned tables have no copy")
