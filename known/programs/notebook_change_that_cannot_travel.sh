# A module's own code has made a change that cannot be pickled. It is taken for a cache, and stays behind with a warning.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import sqlite3
BASE = None
def use(path):
    global BASE
    BASE = sqlite3.connect(path)
END
said=$(python -c '
import allback, rules

rules.use(":memory:")

@allback.task
def solve(cx):
    return rules.BASE is not None

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave False" ]
