# Breaks a promise (with ship=False "a task fails on a worker whose code or variables differ from
# the client's"). A task imports `settings` inside its function. That reads DEPTH from the
# environment, which only the client has.
# Cause: a worker digests only the modules that it has at its start (python/allback/_unshipped.py),
# and any other passes.
# Expected: 9, or a failed job, as in the control, where the import is at the top. Got: `done` with
# 1.
. "$(dirname "$0")/rig.sh"
printf 'import os\nDEPTH = int(os.environ.get("DEPTH", 1))\n' >settings.py
[ "$CONTROL" = 1 ] && echo "import settings" >work.py
cat >>work.py <<'END'
import allback

@allback.task
def depth(cx):
    import settings
    return settings.DEPTH
END
up --workers 1 -- allback worker --python "$PWD/work.py"
DEPTH=9 judge python - <<'END'
import allback, settings, work
try:
    [got] = allback.Client(ship=False).run(work.depth).results
    print("RIGHT" if got == settings.DEPTH else "WRONG", f"expected {settings.DEPTH}, got {got}")
except allback.JobFailed:
    print("RIGHT the job has failed")
END
exit $wrong
