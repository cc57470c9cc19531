# A cache of values that can be changed travels, so a notebook that has filled it further cannot repeat its submit.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
PATHS = {}
def path(n):
    return PATHS.setdefault(n, [n])
END
said=$(python -c '
import allback, rules

@allback.task
def solve(cx):
    return rules.path(1)

with allback.LocalCluster(1) as cluster:
    cluster.submit("job", solve)
    rules.path(2)
    try:
        cluster.submit("job", solve)
    except allback.Refused:
        print("refused")
') || exit 2
echo "$said"
[ "$said" != "refused" ]
