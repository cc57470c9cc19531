# A later client reads results whose objects keep their hash.
# Exit 1 while a case shows, 0 if none. CONTROL=1 leaves out each trigger. Arguments choose cases.
import os
import subprocess
import sys
import tempfile
from pathlib import Path
import allback

CASES = {}
CASES["kept hash swap"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

import itertools
class Term:
    def __init__(self, name, sort="int"): self.name, self.kind = name, sort; self._hash=hash((name,sort))
    def __hash__(self): return self._hash
    def __eq__(self,o): return self._hash==o._hash and self.name==o.name
@allback.task
def solve(cx): return Term("a","bool")
if __name__ == "__main__":
    c=allback.Client()
    if sys.argv[1]=="s": c.submit("kh2",solve).wait()
    else: print([(t==Term("a","bool"), t==Term("a")) for t in c.job("kh2").results()])
""",
    {},
    [["main.py", "s"], ["main.py", "r"]],
    "[(True, False)]",
    ("self.name, self.kind =", "self.name, self.sort ="),
)
CASES["kept hash set"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

class Term:
    def __init__(self, head, *rest): self.op, self.args = head, rest; self._hash=hash((head,rest))
    def __hash__(self): return self._hash
    def __eq__(self,o): return (self.op,self.args)==(o.op,o.args)
@allback.task
def solve(cx): return {Term("a"):1, Term("b"):2}
if __name__ == "__main__":
    c=allback.Client()
    if sys.argv[1]=="s": c.submit("kh",solve).wait()
    else: print([(t.op,v) for r in c.job("kh").results() for t,v in r.items()])
""",
    {},
    [["main.py", "s"], ["main.py", "r"]],
    "[('a', 1), ('b', 2)]",
    (
        "head, *rest): self.op, self.args = head, rest; self._hash=hash((head,rest))",
        "op, *args): self.op, self.args = op, args; self._hash=hash((op,args))",
    ),
)

bad = 0
with allback.LocalCluster(3) as c:
    env = {**os.environ, "ALLBACK_CREDENTIALS": str(c.dir / "credentials"), "ALLBACK_JOIN": c.join}
    for name, (main, files, runs, want, control) in CASES.items():
        if sys.argv[1:] and name not in sys.argv[1:]:
            continue
        if os.environ.get("CONTROL") == "1":
            assert control[0] in main
            main = main.replace(*control)
        with tempfile.TemporaryDirectory() as d:
            for file, text in {"main.py": main, **files}.items():
                Path(d, file).parent.mkdir(parents=True, exist_ok=True)
                Path(d, file).write_text(text)
            for words in runs:
                r = subprocess.run(
                    [sys.executable, *words], cwd=d, env=env, capture_output=True, text=True
                )
            got = r.stdout.strip() or r.stderr.strip()[-160:]
            print(name, "=>", "ok" if got == want else f"{got}   WANTED {want}")
            bad |= got != want
sys.exit(bad)
