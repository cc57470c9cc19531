# Promise: docs/programs.md: state inside a package "is as your imports leave it", so "put it at the
# top of a module"; and a task that uses "a setting from a variable of the environment that the
# worker lacks" fails (rule 4). The top of a script reads DIGITS from the environment, and gives it
# to `decimal` (or to mpmath, or a solver).
# Cause: the worker's import uses its default. The job's process SEES that `DIGITS` differs, but
# only poisons that name, after the import has used it (python/allback/_sending.py).
# Expected: 1/3 to 40 digits, or a failure. Got: `done` with 0.333.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import decimal, os
import allback

DIGITS = int(os.environ.get("DIGITS", 3))
decimal.getcontext().prec = DIGITS

@allback.task
def third(cx):
    return str(decimal.Decimal(1) / 3)

if __name__ == "__main__":
    [got] = allback.Client().run(third).results
    print("RIGHT" if got == third(None) else "WRONG", f"expected {third(None)}, got {got}")
END
[ "$CONTROL" = 1 ] && export DIGITS=40
up --workers 1
DIGITS=40 judge python main.py
exit $wrong
