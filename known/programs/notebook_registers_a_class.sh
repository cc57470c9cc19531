# A notebook registers a module's class with an abstract class that is Python's own.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "class Clause: pass" >rules.py
said=$(python -c '
import allback, collections.abc, rules

collections.abc.Sequence.register(rules.Clause)

def answer():
    return isinstance(rules.Clause(), collections.abc.Sequence)

@allback.task
def solve(cx):
    return answer()

with allback.LocalCluster(1) as cluster:
    print(answer(), *cluster.run(solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
