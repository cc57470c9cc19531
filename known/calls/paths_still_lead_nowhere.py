# A path in compressed bytes keeps the name of a spare copy, which is gone by the time it is used.
# Exit 1 while a case shows, 0 if none. CONTROL=1 leaves out each trigger. Arguments choose cases.
import os
import subprocess
import sys
import tempfile
from pathlib import Path
import allback

CASES = {}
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
