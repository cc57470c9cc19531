#!/usr/bin/env python
"""A plain result travels as JSON, which cannot share. Of an imported dispatcher, only the registry travels.
Exit 1 while either shows. CONTROL=1 returns a tuple, and changes a plain function."""
import os, subprocess, sys, tempfile
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
RULES = f"""import functools
{"" if CONTROL else "@functools.singledispatch"}
def weigh(term): return 0
weigh.limit = 1
"""
SCRIPT = f"""import allback, rules
@allback.task
def look(cx):
    goal = []
    return {"tuple" if CONTROL else "list"}([goal, goal, rules.weigh.limit])
if __name__ == "__main__":
    rules.weigh.limit = 2
    with allback.LocalCluster(1) as cluster:
        [(one, other, limit)] = cluster.submit("job", look).results()
        print(one is other, limit)
"""


def main(folder):
    (folder / "rules.py").write_text(RULES)
    (folder / "script.py").write_text(SCRIPT)
    ran = subprocess.run([sys.executable, "script.py"], cwd=folder, stdout=subprocess.PIPE, text=True)
    print("shared, and the limit:", ran.stdout.strip())
    return 2 if ran.returncode else int(ran.stdout.split() != ["True", "2"])


with tempfile.TemporaryDirectory() as folder:
    sys.exit(main(Path(folder)))
