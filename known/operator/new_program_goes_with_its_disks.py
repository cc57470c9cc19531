# Only the cluster's disks have a protected job's new program until its next backup, and a rewind must
# not undo that program (client/resume.rs). CONTROL=1: the job is given none.
import os

from rig import CONTROL, create, has, need, no_scene, replica, run, start, status, top, until, verdict, worker, write

PROVER = f"""echo allback 2 step; while read -r _ n _; do
[ -e {top}/gate ] || {{ sleep 0.1; echo "$n spawn step : 0"; }}; echo "$n done"; done"""
os.mkdir(f"{top}/project")
write("project/p.sh", PROVER)
program = "--program", "project", "--", "sh", "p.sh"
flags = "--back-up-to", "place", "--every", "1h", "--rewind-after", "1s"


def machine(name: str):
    return worker(name, "--allow-programs", "--slots", 1, "--cache-name", name)


create(0, 1)
replica(0, 0, "--copies", 1)
old = machine("old")
need(lambda: has(1, 1), "a cluster")
keeper = start("keeper", "allback", "submit", "j", "step", 0, "--wait", *flags, *program)
need(lambda: (status("j") or {}).get("tally", {}).get("finished"), "the first backup")
keeper.kill()
CONTROL or run("retry", "j", *program)[0] == 0 or no_scene("the retry")
old.kill()
need(lambda: has(1, 0), "the fence")
write("gate", "")
machine("new")
waiter = start("wait", "allback", "wait", "j", *flags)
until(lambda: waiter.poll() is not None, 30)
verdict(waiter.poll() != 0, f"`wait` has exited with {waiter.poll()}: {status('j')['protection']}")
