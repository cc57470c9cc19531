# Promise: if `up` kills its banks nothing is lost, and another build leaves an unstopped folder as
# it is.
# Cause: `up` asks only the first bank whether the folder was stopped
# (crates/cli/src/local/stop.rs), and each replica deletes its portable state and old log as it
# opens them (crates/replica/src/folder/portable.rs).
# Expected: after a second Ctrl-C the new release opens the folder, or refuses it so that the old
# one still can.
# Got: bank 0 opens only under the new release and bank 1 only under the old, and no job can be read
# under either.
import json
import os
import signal
import time

from rig import CONTROL, log, need, no_scene, run, start, status, top, until, verdict, write
import glob
import re

OLD, NEW = "allback-6d647472", "allback"
prover = os.path.abspath(os.path.join(os.path.dirname(__file__), "rig_prover.sh"))


def up(program):
    """Starts `up`, and says whether the cluster came to be ready."""
    write("up.log", "")
    it = start(
        "up",
        program,
        "up",
        "--dir",
        "c",
        "--banks",
        2,
        "--workers",
        2,
        "--slots",
        1,
        "--",
        program,
        "worker",
        "--",
        "sh",
        prover,
    )
    until(
        lambda: (
            os.path.exists(f"{top}/c/cluster.json")
            or it.poll() is not None
            or log("up").count("error: another build") > 2
        ),
        50,
    )
    return it, os.path.exists(f"{top}/c/cluster.json")


def end(it):
    it.send_signal(signal.SIGINT)
    it.wait(90)


def saved(bank):
    return len(glob.glob(f"{top}/c/bank-{bank}-*/portable-state"))


cluster, is_ready = up(OLD)
is_ready or no_scene(log("up"))
os.environ["ALLBACK_JOIN"] = json.load(open(f"{top}/c/cluster.json"))["join"]
homes = {}
for name in [f"job{n}" for n in range(12)]:
    run("submit", name, "answer", "0", "--wait", program=OLD)[0] == 0 or no_scene("a job")
    homes[name] = status(name, program=OLD)["id"][0]
print("12 jobs are done, of which", list(homes.values()).count("1"), "at bank 1")
# One more job runs, and gives bank 1 a state that takes a moment longer to save than that of bank 0.
name = next(it for it in homes if homes[it] == "1")
del homes[name]
run("delete", name, program=OLD)
run("submit", name, "heap", 150_000, program=OLD)
need(
    lambda: (
        sum(
            it["tasks_surplus"] + it["tasks_held"]
            for it in (status(program=OLD) or {}).get("banks", [])
        )
        >= 150_000
    ),
    "the large job",
)

cluster.send_signal(signal.SIGINT)
if not CONTROL:
    while saved(0) < 2 and cluster.poll() is None:
        time.sleep(0.002)
    cluster.send_signal(signal.SIGINT)
print(
    f"`up` has exited with {cluster.wait(90)}. Replicas that have saved: {saved(0)} of bank 0, {saved(1)} of bank 1"
)
CONTROL or saved(1) < 2 or no_scene("bank 1 was too quick")

# Start the new release. If that fails, do as the manual says: start the old one, stop it, and start the new one.
for program in NEW, OLD, NEW:
    cluster, is_ready = up(program)
    read = (
        sum(
            '"result":42' in run("wait", it, "--json", "--timeout", "5s", program=program)[1]
            for it in homes
        )
        if is_ready
        else 0
    )
    print(
        f"{program} up: {'ready' if is_ready else 'never ready'}, and {read} of {len(homes)} finished jobs can be read"
    )
    print(
        "  it cannot open:",
        sorted(
            set(
                re.findall(
                    r"error: another build has written the log in \S*/(bank-\d-\d)", log("up")
                )
            )
        ),
    )
    end(cluster)
    if program == NEW and read == len(homes):
        verdict(False, "the new release has every job")
verdict(True, "bank 0 now opens only under the new release, and bank 1 only under the old one")
