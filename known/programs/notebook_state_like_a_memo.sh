# A module's dictionary looks like a memo, but has what a variable was at each call. It stays behind, and the worker fills it otherwise.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
SORT, SORTS = "int", {}
def sort_of(name):
    return SORTS.setdefault(name, SORT)
END
said=$(python -c '
import allback, rules

rules.sort_of("x")
rules.SORT = "bool"

@allback.task
def solve(cx):
    return rules.sort_of("x")

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave bool" ]
