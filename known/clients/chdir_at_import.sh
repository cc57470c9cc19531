# Breaks a promise ("a task finds what your program had at submit, or it fails and names the
# cause"). A script begins with the usual os.chdir(os.path.dirname(__file__)), and its main block
# then enters one suite after another.
# Cause: a job's process enters the client's folder BEFORE it imports the modules, and not again
# (python/allback/_job.py). So the import's chdir wins. A relative one, such as os.chdir(".."), is
# applied twice.
# Expected: [2, 3] problems. Got: two `done` jobs with [0, 0].
. "$(dirname "$0")/rig.sh"
mkdir easy hard && touch easy/{a,b}.cnf hard/{a,b,c}.cnf
cat >main.py <<'END'
import glob, os
import allback

os.chdir(os.path.dirname(os.path.abspath(__file__)))  # trigger

@allback.task
def count(cx):
    return len(glob.glob("*.cnf"))

if __name__ == "__main__":
    client, here, got = allback.Client(), os.getcwd(), []
    for suite in "easy", "hard":
        os.chdir(os.path.join(here, suite))
        got += client.run(count).results
    print("RIGHT" if got == [2, 3] else "WRONG", f"expected [2, 3] problems, got {got}")
END
[ "$CONTROL" = 1 ] && sed -i '/# trigger/d' main.py
up --workers 1
judge python main.py
exit $wrong
