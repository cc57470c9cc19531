# A notebook's variable has a module's constant, which is hashed by its value.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import collections
Term = collections.namedtuple("Term", "name")
FALSE = Term("false")
END
said=$(python -c '
import allback, rules

clause = [rules.FALSE]

@allback.task
def solve(cx):
    return clause[0] is rules.FALSE

with allback.LocalCluster(1) as cluster:
    print(clause[0] is rules.FALSE, *cluster.run(solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
