# Promise: The main block chooses what an `import` inside a task is to find: by
# `sys.modules["backend"] = fast`, and by putting a folder before the one that the script's top has
# put on `sys.path`.
# Cause: a second name of a module does not travel (python/allback/_modules.py, `_own_modules`). And
# `sys.path` is set only BEFORE the imports, which then insert their folders once more, in front.
# Expected: ('fast', 'experimental'). Got: `done` with ('backend', 'stable').
. "$(dirname "$0")/rig.sh"
for name in backend fast; do echo "NAME = '$name'" >$name.py; done
for name in stable experimental; do mkdir $name && echo "NAME = '$name'" >$name/tactics.py; done
cat >main.py <<'END'
import os, sys
import allback, fast

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "stable"))

@allback.task
def names(cx):
    import backend, tactics
    return backend.NAME, tactics.NAME

if __name__ == "__main__":
    if os.environ["CONTROL"] != "1":
        sys.modules["backend"] = fast
        sys.path.insert(0, os.path.abspath("experimental"))
    [got] = allback.Client().run(names).results
    print("RIGHT" if got == names(None) else "WRONG", f"expected {names(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
