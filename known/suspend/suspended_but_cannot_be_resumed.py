# Promise: a suspended job can be resumed, and the old cluster keeps its results until it is
# deleted. The limit itself is documented.
# Cause: all open scopes begin at the job's home (crates/bank/src/bank/resume/scopes.rs), and
# `suspend` does not look whether they fit. `resume` deletes the suspended job before it knows
# (resume/mod.rs), and then its own failed one (allback/src/client/loading.rs).
# Expected: `suspend` refuses, or the very cluster that ran the job resumes it. A `resume` that
# fails leaves the results so far.
# Got: `suspended`, with 120 open scopes on 4 banks. `resume` then fails, and the job and its
# results are gone from the cluster.
# CONTROL=1 does not suspend.
import sys
import rig

program = rig.write(
    "program/tasks.py",
    """import allback, os, time

@allback.task
def root(cx):
    for n in range(120):
        cx.spawn(branch.options(key=n))
    return "a result so far"

@allback.task
def branch(cx):
    time.sleep(0.2)
    with cx.scope(end, os.urandom(800_000)):
        cx.spawn(end.options(slots=3), b"")  # No worker has so many yet, so the scope stays open.

@allback.task
def end(cx, state):
    cx.add("ends")
""",
)
c = rig.Cluster(banks=4, workers=4, slots=2, bank_flags=["--frontier-mb", 64])
c.must("submit", "job", "root", "[]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"] == 121)
assert c.run("wait", "job", "--timeout", "3s")[0] == 5
if not rig.CONTROL and c.run("suspend", "job", "--to", f"{rig.TOP}/place")[0] == 0:
    code, _, err = c.run("resume", f"{rig.TOP}/place")
    if code != 0:
        print("suspended, but `resume` says:", err, "and `status`:", c.status("job"))
        sys.exit(1)
c.slots = 6
c.add_worker()
print(c.must("wait", "job", "--timeout", "100s"))
sys.exit(c.status("job")["counters"] != {"ends": 240})
