# Breaks rule 3 of docs/programs.md. A changed variable holds a package's constant that is told by
# `is`: `np.nan`, or `argparse.SUPPRESS`, which is in every parser.
# Cause: only texts and numbers at the top of the user's own modules keep their identity
# (python/allback/_sending.py). Those of packages and of the user's classes are copied
# (_variables.py).
# Expected: (True, {'depth': 2}). Got: `done` with (False, {'help': '==SUPPRESS==', 'quick':
# '==SUPPRESS==', 'depth': 2}).
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import argparse, os
import allback, numpy as np

MISSING = [np.nan]
PARSER = argparse.ArgumentParser()
PARSER.add_argument("--quick", default=argparse.SUPPRESS)

@allback.task
def look(cx):
    return np.nan in MISSING, vars(PARSER.parse_args([]))

if __name__ == "__main__":
    if os.environ["CONTROL"] != "1":
        MISSING.append(-1)
        PARSER.add_argument("--depth", default=2)
    [got] = allback.Client().run(look).results
    print("RIGHT" if got == look(None) else "WRONG", f"expected {look(None)}, got {got}")
END
up --workers 1
judge python main.py
exit $wrong
