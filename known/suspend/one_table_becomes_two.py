# Promise: a resumed job goes on as if it had never stopped, references follow their tables, and
# repeating `resume` is harmless.
# Cause: crates/allback/src/client/resume.rs imports all tables anew at each try, also after a fence
# of the client, but the home keeps the pages of the try before (bank/src/bank/resume/load.rs).
# Early pages then name one twin of a table, and late ones another.
# Expected: two references to one table are still equal (Python's `==`, `in`, a set or a dict). No
# id is ever copied.
# Got: `done`, with most of 2,000 tasks finding that the table which their child returned is not the
# one that they gave it. The trigger is one SIGKILL of `resume`, which is then repeated. With
# FAULT=pause it is only stopped for 5 s, and with FAULT=twice two run at once. CONTROL=1 has none
# of those.
import os
import signal
import sys
import time
import allback
import rig

program = rig.write(
    "program/tasks.py",
    """import allback, os

@allback.task
def root(cx):
    axioms = cx.put(b"axioms")
    for n in range(2000):
        with cx.scope(check, axioms):
            cx.spawn(prove.options(slots=3), axioms, os.urandom(30_000))

@allback.task
def prove(cx, axioms, goal):
    return axioms

@allback.task
def check(cx, axioms):
    cx.add("proved" if axioms in cx.results() else "unproved")
""",
)
fault = None if rig.CONTROL else os.environ.get("FAULT", "kill")
place = f"{rig.TOP}/place"
c = rig.Cluster(slots=2)  # Too few for `prove`, so that those wait.
c.must("submit", "job", "root", "[]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"])
c.must("suspend", "job", "--to", place)
c.kill()

c = rig.Cluster(slots=3)
with allback.Client(c.join) as watcher:
    resume = c.begin("resume", place)
    if fault == "twice":
        c.begin("resume", place)
    rig.until(watcher.jobs, every=0.002)
time.sleep(0.08)
if fault in ("kill", "pause"):
    assert resume.poll() is None, "`resume` was too quick"
    if fault == "pause":
        resume.send_signal(signal.SIGSTOP), time.sleep(5), resume.send_signal(signal.SIGCONT)
    else:
        resume.kill()
if resume.wait() != 0:
    code, _, err = c.run("resume", place)
    if code == 1:
        print("refused:", err), sys.exit(0)
c.must("wait", "job", "--timeout", "100s")
counters = c.status("job")["counters"]
print("done, with", counters)
sys.exit(counters != {"proved": 2000})
