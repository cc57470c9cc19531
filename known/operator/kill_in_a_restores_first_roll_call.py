# Two seats are restored, and the third is empty. They spend their rights as the first roll call begins, so if one
# is killed just then, its next process cannot count on the empty folder (consensus/src/node/first_start.rs).
# CONTROL=1: all three are restored.
import shutil
import time

from rig import CONTROL, create, has, log, need, no_scene, replica, run, top, until, verdict, write

create(0)
banks = [replica(0, n) for n in range(3)]
need(lambda: has(3), "a bank")
run("stop")[0] == 0 or no_scene("a stop")
for it in banks:
    it.wait()
shutil.move(f"{top}/data", f"{top}/backup")
for attempt in range(30):
    for n in range(3 if CONTROL else 2):
        code, _, error = run("restore", f"backup/b0-{n}", "--dir", f"data/b0-{n}", "--name", attempt)
        code == 0 or no_scene(error)
    for n in range(3):
        write(f"b0-{n}.log", "")
    banks, end = [replica(0, n) for n in range(3)], time.time() + 30
    while not (callers := [n for n in range(3) if "holding a roll call" in log(f"b0-{n}")]):
        time.time() < end or no_scene("a roll call")
    banks[callers[0]].kill()
    banks[callers[0]].wait()
    banks.append(replica(0, callers[0]))
    if not until(lambda: has(3), 15):
        verdict(True, "".join(run("status", "--connect-timeout", "5s")[1:]))
    for it in banks:
        it.kill()
        it.wait()
    shutil.rmtree(f"{top}/data")
verdict(False, "it started every time")
