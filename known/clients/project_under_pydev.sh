# Breaks rule 3 of docs/programs.md ("each variable of your modules has its value at submit"). The
# project lies in ~/pydev, and the script sets `rules.DEPTH = 9`.
# Cause: any path with a folder named `pydev` or `debugpy` counts as installed
# (python/allback/_packages.py). So no variable of its modules travels, and a LocalCluster's workers
# import the originals through PYTHONPATH.
# Expected: 9. Got: `done` with 1.
. "$(dirname "$0")/rig.sh"
folder=$HOME/$([ "$CONTROL" = 1 ] && echo dev || echo pydev)/prover
mkdir -p "$folder" && cd "$folder" || exit 2
echo "DEPTH = 1" >rules.py
cat >main.py <<'END'
import allback, rules

@allback.task
def depth(cx):
    return rules.DEPTH

if __name__ == "__main__":
    rules.DEPTH = 9
    with allback.LocalCluster(1) as cluster:
        [got] = cluster.run(depth).results
    print("RIGHT" if got == 9 else "WRONG", f"expected 9, got {got}")
END
TMPDIR=$top judge python main.py
exit $wrong
