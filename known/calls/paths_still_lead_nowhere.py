# Paths made of `__file__` that lead into a copy that is gone, and folders' times.
# Exit 1 while a case shows, 0 if none. CONTROL=1 leaves out each trigger. Arguments choose cases.
import os
import subprocess
import sys
import tempfile
from pathlib import Path
import allback

CASES = {}
CASES["path in result to next job"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

import time
@allback.task
def suites(cx): return [*Path(__file__).with_name("problems").iterdir()]
@allback.task
def count(cx,fs): return sum(len([*f.glob("*.cnf")]) for f in fs)
if __name__ == "__main__":
    [fs]=run(suites); a=run(count,fs); time.sleep(20); print(a, run(count,fs))
""",
    {"problems/1/a.cnf": "x"},
    [["main.py"]],
    "[1] [1]",
    ('Path(__file__).with_name("problems")', 'Path("problems")'),
)
CASES["retry paths in results"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

import time
FIX=sys.argv[1]=="r"
@allback.task
def first(cx):
    with cx.scope(cont): cx.spawn(ls)
@allback.task
def ls(cx): return Path(__file__).with_name("problems")
@allback.task
def cont(cx):
    assert FIX
    cx.spawn(slow,cx.results()[0])
@allback.task
def slow(cx,p): time.sleep(20); return len([*p.glob("*.cnf")])
if __name__ == "__main__":
    c=allback.Client()
    if not FIX: c.submit("rp",first,on_failure="park").wait(60,check=False)
    else: j=c.job("rp"); j.retry(first); j.wait(); print([*j.results()])
""",
    {"problems/a.cnf": ""},
    [["main.py", "s"], ["main.py", "r"]],
    "[1]",
    ('Path(__file__).with_name("problems")', 'Path("problems")'),
)
CASES["spare table"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

import pickle, time
@allback.task
def first(cx):
    with cx.scope(second): cx.spawn(bad)
@allback.task
def nothing(cx): pass
@allback.task
def bad(cx):
    cx.on_failure(nothing); open(".env").read()
@allback.task
def second(cx):
    t=cx.put(pickle.dumps(Path(__file__).with_name("problems")))
    import zlib
    z=zlib.compress(str(Path(__file__).with_name("problems")).encode())
    with cx.scope(third,t,z):
        for i in range(12): cx.spawn(bad)
@allback.task
def third(cx,t,z):
    import zlib
    p=pickle.loads(cx.map(t)); q=Path(zlib.decompress(z).decode())
    return len([*p.glob("*.cnf")]), len([*q.glob("*.cnf")])
if __name__ == "__main__": print(run(first))
""",
    {".env": "x", "problems/a.cnf": ""},
    [["main.py"]],
    "[(1, 1)]",
    ('open(".env").read()', "1/0"),
)
CASES["dir mtime"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

@allback.task
def solve(cx): return [p.name for p in sorted(Path("runs").iterdir(), key=os.path.getmtime)]
if __name__ == "__main__":
    for n,t in ("a",3000),("b",1000),("c",2000): os.utime("runs/"+n,(t,t))
    print(solve(None), run(solve))
""",
    {"runs/a/x": "", "runs/b/x": "", "runs/c/x": ""},
    [["main.py"]],
    "['b', 'c', 'a'] [['b', 'c', 'a']]",
    ("key=os.path.getmtime", 'key=lambda p:"bca".index(p.name)'),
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
