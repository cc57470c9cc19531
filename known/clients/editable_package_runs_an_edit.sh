# Breaks rules 1 and 2 of docs/programs.md (a module that a task is the first to import comes from
# the copy of "your files as they were at submit"). The user's package is installed by `pip install
# -e`, and a task imports it. The finder below is the one that setuptools installs.
# Cause: its files are shipped (python/allback/_shipping.py), but the job's Finder is not told
# (_modules.py). So the editable finder loads what the worker's machine has: a later edit, or an old
# checkout.
# Expected: "as submitted". Got: `done` with "edited".
. "$(dirname "$0")/rig.sh"
mkdir -p ../lib/mylib "$top/site-packages" && echo 'TEXT = "as submitted"' >../lib/mylib/__init__.py
cat >"$top/site-packages/sitecustomize.py" <<END
import importlib.util, sys
class _EditableFinder:
    @classmethod
    def find_spec(cls, name, path=None, target=None):
        if name == "mylib":
            return importlib.util.spec_from_file_location(name, "$HOME/lib/mylib/__init__.py")
sys.meta_path.append(_EditableFinder)
END
export PYTHONPATH=$top/site-packages
cat >main.py <<'END'
import os, time
from pathlib import Path
import allback

@allback.task
def ask(cx, go):
    while not os.path.exists(go):
        time.sleep(0.05)
    import mylib
    return mylib.TEXT

if __name__ == "__main__":
    if os.environ["CONTROL"] == "1":
        import mylib
    go = os.environ["TOP"] + "/go"
    job = allback.Client().submit("ask", ask, go)
    Path("../lib/mylib/__init__.py").write_text('TEXT = "edited"')
    Path(go).touch()
    [got] = job.results()
    print("RIGHT" if got == "as submitted" else "WRONG", f"the job is done with {got!r}")
END
up --workers 1
judge python main.py
exit $wrong
