# Two folders come back as they were just after a restore, and the third seat was handed over and
# wiped. That is byte for byte a restore without one backup. CONTROL=1: its successor runs.
import shutil
import time

from rig import CONTROL, create, has, need, no_scene, replica, run, status, top, until, verdict

create(0)
nodes = [replica(0, n) for n in range(3)]
need(lambda: has(3), "the bank")
run("stop")[0] == 0 or no_scene("the stop")
for it in nodes:
    it.wait()
shutil.move(f"{top}/data", f"{top}/backup")
run("restore", "backup", "--dir", "data", "--name", "monday")[0] == 0 or no_scene("a restore")
shutil.copytree(f"{top}/data", f"{top}/images")
nodes = [replica(0, n) for n in range(4)]
need(lambda: has(4), "a spare")
nodes[2].terminate()
nodes[2].wait() == 0 or no_scene("a hand-over")
run("submit", "job", "t", 0)[0] == 0 or no_scene("a job")
for it in nodes:
    it.kill()
    it.wait()
for n in range(3):
    shutil.rmtree(f"{top}/data/b0-{n}")
for n in range(2):
    shutil.copytree(f"{top}/images/b0-{n}", f"{top}/data/b0-{n}")
for n in [3] * CONTROL + [0, 1, 2]:
    replica(0, n)
    time.sleep(CONTROL)
now = until(status, 15)
verdict(bool(now) and not now["jobs"], f"it has {len(now['jobs'])} of 1 jobs" if now else "it waits")
