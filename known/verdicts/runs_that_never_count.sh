# Five runs each emit 220 MB and then go over their time limits, so none of that counts. A sixth emits 60 MB
# meanwhile, and counts. The job is well within its limit on results, but fails for it.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import glob, os, time
import allback

@allback.task
def root(cx, top):
    for n in range(5):
        cx.spawn(stopped, top, n)
    cx.spawn(counted, top)

@allback.task
def stopped(cx, top, n):
    cx.limit(999, nothing)
    for _ in range(440):
        cx.emit(b"x" * 500_000)
    open(f"{top}/emitted{n}", "w").close()
    while not os.path.exists(f"{top}/counted"):
        time.sleep(0.05)
    cx.limit(0, nothing)
    while not cx.is_cancelled():
        time.sleep(0.01)

@allback.task
def counted(cx, top):
    while len(glob.glob(f"{top}/emitted*")) < 5:
        time.sleep(0.05)
    for _ in range(120):
        cx.emit(b"x" * 500_000)
    open(f"{top}/counted", "w").close()

@allback.task
def nothing(cx):
    pass
END
export ALLBACK_PYTHON=python
up --banks 1 --replicas 1 --workers 1 -- "$ALLBACK" worker --python "$top/work.py" --slots 8
ends 200 root "[\"$top\"]" || exit 2
! "$ALLBACK" status job | grep "over the limit"
