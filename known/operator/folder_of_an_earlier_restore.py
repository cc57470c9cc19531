# Two restores under one name give a bank's log the same lineage, so a folder that is left from the
# first wins the roll call after the second. CONTROL=1: the second has another name.
import shutil

from rig import CONTROL, create, has, need, no_scene, replica, run, status, top, until, verdict


def start():
    return [replica(0, n) for n in range(3)]


def stop(replicas):
    need(lambda: has(3), "the bank")
    run("stop")[0] == 0 or no_scene("a stop")
    for it in replicas:
        it.wait()


def restore(seats, name):
    for n in seats:
        shutil.rmtree(f"{top}/data/b0-{n}")
        code, _, error = run("restore", f"backup/b0-{n}", "--dir", f"data/b0-{n}", "--name", name)
        code == 0 or no_scene(error)


create(0)
stop(start())
shutil.copytree(f"{top}/data", f"{top}/backup")
restore([0, 1, 2], "monday")
replicas = start()
run("submit", "later", "t", 0)[0] == 0 or no_scene("a job")
stop(replicas)
restore([0, 1], "tuesday" if CONTROL else "monday")
start()
now = until(status, 15)
verdict(bool(now and now["jobs"]), f"it has {len(now['jobs'])} of 0 jobs" if now else "it waits")
