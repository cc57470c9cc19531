# Promise: `Client(ship=FOLDER)` is to put that folder's files BESIDE the task's code.
# Cause: it marks the code's own folder as complete (python/allback/_shipping.py), so
# add_surroundings returns at once (crates/prover/src/gather.rs). The files there neither travel nor
# leave placeholders.
# Expected: the 3 problems beside the script, or a failure that names them. Got: `done` with 0.
. "$(dirname "$0")/rig.sh"
mkdir problems ../solver && touch problems/{a,b,c}.cnf ../solver/options.txt
cat >main.py <<'END'
import glob, os
import allback

@allback.task
def count(cx):
    return len(glob.glob("problems/*.cnf"))

if __name__ == "__main__":
    [got] = allback.Client(ship=os.environ["CONTROL"] == "1" or "../solver").run(count).results
    print("RIGHT" if got == 3 else "WRONG", f"the job is done with {got} of 3 problems")
END
up --workers 1
judge python main.py
exit $wrong
