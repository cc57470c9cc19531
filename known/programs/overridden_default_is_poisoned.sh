# A variable that differs at each import fails though it was replaced.
# `_sending.py` poisons each variable whose imports differ, also one that was replaced and sent.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os
import time
SEED = 0 if os.environ.get("CONTROL") else time.time_ns()

@allback.task
def look(cx):
    return SEED + 1

if __name__ == "__main__":
    SEED = 3
    with allback.LocalCluster(1) as cluster:
        try:
            [got] = cluster.run(look).results
        except allback.AllbackError as error:
            print("BUG", str(error)[-300:].replace("\n", " "))
            raise SystemExit
    own = look(None)
    print("same" if got == own else f"BUG: the task has {got}, its client {own}")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != BUG* ]]
