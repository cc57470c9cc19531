# After an upgrade, a folder that was released and wiped answers for its former seat.
# Needs `allback` and, as OLD (default: allback-6b514bc1 from PATH), any other release.
# CONTROL=1: the wiped replica's folder is emptied again before the new release starts.
import os
import shutil
import signal
import sys
import time

from rig import (
    CONTROL,
    address,
    await_workers,
    bank,
    bank_status,
    no_scene,
    nodes,
    replica,
    run,
    top,
    until,
    worker,
    write,
)

NEW = os.environ["PATH"]
os.mkdir(f"{top}/bin")
os.symlink(
    shutil.which(os.environ.get("OLD", "allback-6b514bc1")) or no_scene("no old release"),
    f"{top}/bin/allback",
)
os.environ["PATH"] = f"{top}/bin:{NEW}"
os.environ["ALLBACK_JOIN"] = ",".join(address(0, n) for n in range(5))
prover = write(
    "p",
    'echo allback 2 task\nwhile read -r _ n _ _ _ text; do echo "$n emit : $text"; echo "$n done"; done\n',
)
a, b, c = bank(0, 3)
d, e = replica(0, 3), replica(0, 4)
w = worker("w", ["sh", prover], "--slots", 1)
await_workers(1)


def seats(*wanted):
    def found():
        return {
            it["address"]
            for it in bank_status().get("replicas", [])
            if it["voter"] and it["healthy"]
        }

    if not until(lambda: found() == {it.address for it in wanted}, 40):
        no_scene("the seats are not as they should be")


def results():
    return [
        it.get("result", it.get("error"))
        for it in run("wait", "job", timeout=8)[1]
        if "verdict" not in it
    ]


def stop():
    if run("stop")[0]:
        no_scene("no stop")
    time.sleep(1)
    for it in nodes:
        it.kill()


seats(a, b, c)
stop()
shutil.copytree(b.dir, f"{top}/backup")
for it in b, c, d, w:  # A's machine stays off
    it.start()
time.sleep(2)
seats(d, b, c)
e.start()
time.sleep(2)
c.signal(signal.SIGTERM)
if c.process.wait() or "its folder is not needed" not in c.log():
    no_scene("C is not released")
if not os.environ.get("UNWIPED"):
    shutil.rmtree(c.dir)
c.start()
seats(d, b, e)
if run("submit", "job", "task", '"first"', "--wait")[0]:
    no_scene("the job is not done")
stop()

os.environ["PATH"] = NEW
shutil.rmtree(b.dir)
os.rename(f"{top}/backup", b.dir)  # the one old disk
if CONTROL:
    shutil.rmtree(c.dir)
for it in a, b, c, w:
    it.start()
time.sleep(2)
early = results()
print("before D and E are back:", early or "it waits")
d.start(), e.start()
time.sleep(5)
answers = [results() for _ in range(6)]
print("afterwards:", answers)
for it in a, b, c, d, e:
    print(it.name, "runs" if it.is_alive() else it.last_words())
sys.exit("no such job" in str([early, answers]))
