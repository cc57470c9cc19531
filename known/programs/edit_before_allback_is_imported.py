"""A module that is imported, and then edited before `import allback`, is sent with its newer text."""

import subprocess
import sys
import tempfile
from pathlib import Path

MAIN = """
import rules
if __name__ == "__main__":
    open("rules.py", "w").write("N = 1000")
import allback
@allback.task
def solve(cx):
    return rules.N
if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(rules.N, *cluster.run(solve).results)
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "rules.py").write_text("N = 2")
    Path(folder, "main.py").write_text(MAIN)
    ran = subprocess.run([sys.executable, "main.py"], cwd=folder, capture_output=True, text=True)
print(ran.stdout, ran.stderr)
sys.exit(ran.stdout.split() == ["2", "1000"])
