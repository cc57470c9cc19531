# Promise: a stopped cluster starts under a later release, spare included, as in docs/containers.md.
# Cause: a spare saves no portable state, and its log names the old build, even if it is empty. The
# new release sets such a log aside only when a leader sends it something to write, which a spare
# never gets (crates/replica/src/replication.rs).
# Expected: both spares run. Got: each exits with 1 every 10 s, and says to run the `stop` that was
# just run.
import os
import shutil
import time

from rig import (
    CONTROL,
    address,
    create,
    has,
    log,
    need,
    no_scene,
    replica,
    run,
    seats,
    status,
    top,
    verdict,
)

OLD, FLAGS = "allback-6d647472", ("--peers", seats(0, 5))
create(0, program=OLD)
os.environ["ALLBACK_JOIN"] = seats(0, 5)
replicas = [replica(0, n, *FLAGS, program=OLD) for n in range(5)]
need(lambda: has(5, program=OLD), "three seats and two spares")


def spares():
    listed = need(lambda: status(program=OLD), "the status")["banks"][0]["replicas"]
    return [
        n
        for n in range(5)
        if not any(it["voter"] and it["address"] == address(0, n) for it in listed)
    ]


# So that there is a spare of each kind: one that has never had a seat, and one that has.
replicas[0].kill()
need(lambda: 0 in spares(), "a spare in the seat")
replicas[0] = replica(0, 0, *FLAGS, program=OLD)
need(lambda: has(5, program=OLD), "the former seat as a spare")
print("the spares are", unseated := spares())

run("stop", program=OLD, show=True)[0] == 0 or no_scene("stop")
print("exit codes:", [it.wait(10) for it in replicas])
for n in unseated if CONTROL else []:
    shutil.rmtree(f"{top}/data/b0-{n}")
replicas, exits, end = [replica(0, n, *FLAGS) for n in range(5)], [], time.time() + 35
while time.time() < end:
    for n, it in enumerate(replicas):
        if it.poll() is not None:
            exits.append(n)
            print(
                f"replica {n} has exited with {it.poll()}:",
                log(f"b0-{n}").splitlines()[-1].replace(top, "")[:70],
            )
            replicas[n] = replica(0, n, *FLAGS)
    time.sleep(0.1)
need(status, "the bank")
verdict(
    len(exits) > len(set(exits)),
    f"in the 35 s after the upgrade these exited, and were restarted: {exits}",
)
