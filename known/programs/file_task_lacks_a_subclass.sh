# A task in a file looks for subclasses, and the notebook has added one.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import allback

class Rule: pass

@allback.task
def solve(cx):
    return len(Rule.__subclasses__())
END
said=$(python -c '
import allback, rules

class Mine(rules.Rule): pass

with allback.LocalCluster(1) as cluster:
    print(len(rules.Rule.__subclasses__()), *cluster.run(rules.solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
