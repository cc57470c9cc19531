# Promise: the table in docs/banks.md: with 3 seats nothing is lost if at most 1 disk is old, even
# after a power loss everywhere. Also, a replica that comes back is a spare, and no job that exists
# is said not to.
# Cause: a replica that has lost its seat is never told so, and keeps its old log for as long as it
# is a spare. A roll call goes by the caller's own log, and takes any data as data
# (crates/consensus/src/node/roll_call.rs). So that spare and ONE old disk are a majority of the
# seats as they once were, and an empty spare at the third address completes the roll.
# Scene: default settings. Seats A, B, C and spares D, E. A dies, D gets its seat, and A comes back
# as a spare. C hands its seat to E, is told that its folder is not needed, and comes back empty, as
# a spare. The bank is healthy, and a job is done. Then all processes restart, B on an old disk, and
# D and E some seconds after the others. Their disks are sound.
# Expected: the bank waits for D or E, and has the job.
# Got: A, B and C elect a leader, which says that there is no such job, and takes another under its
# name. When D and E are back, replicas exit with "confirmed data is lost", or halt for good, and
# the bank answers no more. PAUSE=1: only B restarts, and D and E are merely paused meanwhile. The
# worker then remembers more, and A, B and C halt.
# CONTROL=1: A and C, which have no seats, are not started.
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

prover = write(
    "prover",
    'echo allback 2 task\nwhile read -r _ n _ _ _ text; do echo "$n emit : $text"; echo "$n done"; done\n',
)
os.environ["ALLBACK_JOIN"] = ",".join(address(0, n) for n in range(5))
a, b, c = bank(0, 3)
d, e = replica(0, 3).start(), replica(0, 4)
hand = worker("worker", ["sh", prover], "--slots", 1)
await_workers(1)


def await_replicas(seats, spares):
    wanted = {(it.address, it in seats) for it in seats + spares}
    if not until(
        lambda: (
            {
                (it["address"], it["voter"])
                for it in bank_status().get("replicas", [])
                if it["healthy"]
            }
            == wanted
        ),
        40,
    ):
        no_scene("the seats are not as they should be")


def results(patience):
    return [
        it.get("result", it.get("error"))
        for it in run("wait", "job", timeout=patience)[1]
        if "verdict" not in it
    ]


await_replicas([a, b, c], [d])
b.signal(signal.SIGSTOP)
shutil.copytree(b.dir, f"{top}/old")
b.signal(signal.SIGCONT)

a.kill()
await_replicas([d, b, c], [])
a.start(), e.start()
await_replicas([d, b, c], [a, e])
c.signal(signal.SIGTERM)
if c.process.wait() != 0 or "its folder is not needed" not in c.log():
    no_scene("C has not handed over its seat")
shutil.rmtree(c.dir)
c.start()
await_replicas([d, b, e], [a, c])
if run("submit", "job", "task", '"first"', "--wait")[0] != 0:
    no_scene("the job is not done")

PAUSE = os.environ.get("PAUSE") and not CONTROL
for node in [d, e] if PAUSE else []:
    node.signal(signal.SIGSTOP)
for node in [b] if PAUSE else nodes:
    node.kill()
shutil.rmtree(b.dir)
os.rename(f"{top}/old", b.dir)
for node in [b, hand] if CONTROL else [b] if PAUSE else [a, b, c, hand]:
    node.start()
time.sleep(1)
early = results(8)
print("before D and E are back:", early or "it waits")
is_wrong = "no such job" in str(early)
if is_wrong:
    print(
        "another task under the same name exits with",
        run("submit", "job", "task", '"second"', "--wait", timeout=20)[0],
    )
for node in d, e:
    node.signal(signal.SIGCONT) if PAUSE else node.start()
time.sleep(5)
answers = [results(10) for _ in range(8)]
print("afterwards, eight clients are told:", answers)
for node in a, b, c, d, e:
    if not node.is_alive() and not CONTROL:
        print(f"{node.name} has ended: {node.last_words()}")
        is_wrong |= "data is lost" in node.last_words() or "has halted" in node.last_words()
sys.exit(is_wrong or any(it != ["first"] for it in answers))
