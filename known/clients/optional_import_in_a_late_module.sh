# Breaks rule 6 of docs/programs.md (workers need "the packages that the job imports. On any other
# its tasks fail, and say so"). A task is the first to import one of the user's modules, whose top
# has `try: import fast / except ImportError`. Only the client has `fast`.
# Cause: the list for the last finder is made of the functions that the client has loaded
# (python/allback/_shipping.py, _job.py).
# Expected: "proved", or a failure. Got: `done` with "no proof".
. "$(dirname "$0")/rig.sh"
mkdir "$top/site-packages" && touch "$top/site-packages/fast.py"
cat >tactics.py <<'END'
try:
    import fast
except ImportError:
    fast = None
END
cat >main.py <<'END'
import allback

@allback.task
def prove(cx):
    import tactics
    return "proved" if tactics.fast else "no proof"

if __name__ == "__main__":
    [got] = allback.Client().run(prove).results
    print("RIGHT" if got == prove(None) else "WRONG", f"expected {prove(None)!r}, got {got!r}")
END
[ "$CONTROL" = 1 ] && export PYTHONPATH=$top/site-packages
up --workers 1
PYTHONPATH=$top/site-packages judge python main.py
exit $wrong
