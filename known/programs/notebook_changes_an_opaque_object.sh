# A notebook changes a module's object that cannot be pickled.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import contextvars
DEPTH = contextvars.ContextVar("depth", default=1)
END
said=$(python -c '
import allback, rules

rules.DEPTH.set(9)

@allback.task
def solve(cx):
    return rules.DEPTH.get()

with allback.LocalCluster(1) as cluster:
    print(rules.DEPTH.get(), *cluster.run(solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
