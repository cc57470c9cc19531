# A path in a job's arguments stays the client's, while an unchanged variable has it in the copy.
# Exit 1 while the bug shows, 0 if not (a refusal is fine). CONTROL=1 uses the files' names in place
# of paths.
import os
import subprocess
import sys
import tempfile
from pathlib import Path

MAIN = """
import allback, sys
from pathlib import Path
def problems(): return [KEY for p in sorted(Path(__file__).resolve().parent.glob("*.cnf"))]
DEPTH = {p: 0 for p in problems()}
TODO, SOLVED = problems(), set()
@allback.task
def look(cx, p): return [DEPTH.get(p, "none"), sum(it in SOLVED for it in TODO)]
if __name__ == "__main__":
    p = problems()[-1]
    TODO.reverse(); SOLVED.add(problems()[0])
    with allback.LocalCluster(1) as c:
        try: [got] = c.run(look, p).results
        except allback.AllbackError: sys.exit(0)
    print("script:", look(None, p), "job:", got)
    sys.exit(got != look(None, p))
"""
with tempfile.TemporaryDirectory() as d:
    Path(d, "main.py").write_text(
        MAIN.replace("KEY", "p.name" if os.environ.get("CONTROL") == "1" else "p")
    )
    for n in "ab":
        Path(d, f"{n}.cnf").touch()
    sys.exit(subprocess.run([sys.executable, "main.py"], cwd=d).returncode)
