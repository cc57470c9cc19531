# A script's function that a task finds by its name does not bring the main block's variables.
# Exit 1 while the bug shows, 0 if not. CONTROL=1 has the task name the function too.
import os
import subprocess
import sys
import tempfile
from pathlib import Path

MAIN = """
import allback, importlib, inspect, sys
from pkg import helper
%s
def other(): pass
def search(): return %s
@allback.task
def solve(cx, name): %s; return %s()
if __name__ == "__main__":
    STRICT, DEPTH = True, 9
    with allback.LocalCluster(1) as c:
        try: [got] = c.run(solve, "search").results
        except allback.JobFailed as e: got = "refused" if "has not travelled" in str(e) else str(e)
    print("script:", search(), "job:", got)
    sys.exit(got != search())
"""
IS = '"proof" if STRICT is True else "no proof"'
CASES = [  # top, search's value, lookup, how it is run
    ("", "DEPTH + 1", "globals()[name]", ["-m", "pkg.main"]),
    ("", IS, "globals()[name]", ["-m", "pkg.main"]),
    ("TABLE = globals()", IS, "TABLE[name]", ["main.py"]),
    ("", "DEPTH + 1", "getattr(importlib.import_module(__name__), name)", ["main.py"]),
    ("", "DEPTH + 1", "getattr(inspect.getmodule(other), name)", ["main.py"]),
    ("", "DEPTH + 1", "helper.find(name)", ["main.py"]),
]
bad = 0
for top, value, lookup, words in CASES:
    with tempfile.TemporaryDirectory() as d:
        Path(d, "pkg").mkdir()
        Path(d, "pkg/__init__.py").touch()
        Path(d, "pkg/helper.py").write_text(
            "import sys\ndef find(name): return getattr(sys.modules['__main__'], name)"
        )
        text = MAIN % (top, value, "search" if os.environ.get("CONTROL") == "1" else "pass", lookup)
        Path(d, "pkg/main.py" if "-m" in words else "main.py").write_text(text)
        r = subprocess.run([sys.executable, *words], cwd=d, capture_output=True, text=True)
        print(*words, lookup, "=>", r.stdout.strip() or r.stderr[-300:])
        bad |= r.returncode != 0
sys.exit(bad)
