# Promise: references follow their tables. An object that keeps a hash which its copy would not have
# is refused.
# Cause: a `TableRef` hashes by its id (python/src/table.rs), which a resume changes, and the guard
# takes that hash for one that is alike everywhere (python/allback/_hashes.py). This is the known
# issue of copied ids, in a program that never reads one.
# Expected: `proved`, or a refusal. Got: `done`, with `unproved`, after a plain suspend and resume.
# CONTROL=1 does not suspend.
import sys
import rig

script = rig.write(
    "program/search.py",
    """import allback

class Lemma:
    def __init__(self, table):
        self.table, self.hash = table, hash(table)
    def __hash__(self):
        return self.hash
    def __eq__(self, other):
        return self.table == other.table

@allback.task
def prove(cx, goal, axioms):
    cx.add("proved" if goal in {Lemma(axioms)} else "unproved")

if __name__ == "__main__":
    with allback.Client() as client:
        axioms = client.put(b"axioms")
        client.submit("job", prove.options(slots=3), Lemma(axioms), axioms)
""",
)
c = rig.Cluster(slots=2)  # Too few for `prove`, so that it waits.
ran = c.python(script)
if ran.returncode != 0:
    print("refused:", ran.stderr), sys.exit(0 if "hash" in ran.stderr.splitlines()[-1] else 2)
if not rig.CONTROL:
    c.must("suspend", "job", "--to", f"{rig.TOP}/place")
    c.must("resume", f"{rig.TOP}/place")
c.slots = 3
c.add_worker()
c.must("wait", "job", "--timeout", "60s")
counters = c.status("job")["counters"]
print("done, with", counters)
sys.exit(counters != {"proved": 1})
