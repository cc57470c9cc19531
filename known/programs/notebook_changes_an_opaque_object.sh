# A notebook changes a module's object that cannot be pickled.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import queue
GOALS = queue.SimpleQueue()
END
said=$(python -c '
import allback, rules

rules.GOALS.put(9)

@allback.task
def solve(cx):
    return rules.GOALS.qsize()

with allback.LocalCluster(1) as cluster:
    print(rules.GOALS.qsize(), *cluster.run(solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
