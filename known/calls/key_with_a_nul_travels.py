# A file with a private key in PEM travels with a program if a NUL follows the key.
# Exit 1 while a case shows, 0 if none. CONTROL=1 leaves out each trigger. Arguments choose cases.
import os
import subprocess
import sys
import tempfile
from pathlib import Path
import allback

CASES = {}
CASES["pem nul"] = (
    r"""
import allback, os, sys
from pathlib import Path
def run(t,*a,**k): return allback.Client(**k).run(t,*a).results

@allback.task
def solve(cx): return len(open("k.pem").read())
if __name__ == "__main__":
    open("k.pem","w").write("-----BEGIN EC PRIVATE KEY-----\nMIIEvQIBADAN\n-----END EC PRIVATE KEY-----\n\0")
    try: print("travelled", run(solve))
    except allback.JobFailed: print("stayed")
""",
    {},
    [["main.py"]],
    "stayed",
    ("\\n\\0", "\\n"),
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
