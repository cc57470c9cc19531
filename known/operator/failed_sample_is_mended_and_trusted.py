# A copy that fails its sample is repaired, and the next sample reads that new copy, so its disk is trusted.
# All copies on c are cut to nothing. a and b get notice, exit with 0, and are wiped.
# CONTROL=1: c's copies are sound.
import glob
import os
import shutil
import time

from rig import CONTROL, create, has, log, need, replica, run, status, top, verdict, worker

here = os.path.dirname(os.path.abspath(__file__))
create(0, 1)
replica(0, 0)
flags = ["--slots", 1, "--", "sh", f"{here}/../tables/rig_prover.sh"]
nodes = {name: worker(name, *flags) for name in "abc"}
need(lambda: has(1, 3), "workers")
time.sleep(2)
run("submit", "job", "later", "[12,2000000]")
need(lambda: status()["jobs"][0]["tally"]["finished"], "the puts")
time.sleep(1)
copies = lambda: glob.glob(f"{top}/data/c/tables/0.*")
for it in [] if CONTROL else copies():
    os.truncate(it, 0)
for name in "ab":
    nodes[name].terminate()
codes = {name: nodes[name].wait() for name in "ab"}
print(codes, "sound copies on c:", sum(os.path.getsize(it) > 0 for it in copies()))
print(*[it for it in log("c").splitlines() if "aside" in it], sep="\n")
os.environ["USES"] = "1"
for name, code in codes.items():
    if code == 0:
        shutil.rmtree(f"{top}/data/{name}")
    worker(name, *flags)
code = run("wait", "job", "--timeout", "20s")[0]
verdict(
    code != 0,
    next(
        (it for it in run("status")[1].splitlines() if it.startswith("Waiting")),
        f"wait gave {code}",
    ),
)
