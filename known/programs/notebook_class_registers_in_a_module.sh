# A notebook's class registers the names of its subclasses in a module. That does not happen again in the worker.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "ALL = []" >rules.py
said=$(python -c '
import allback, rules

class Rule:
    def __init_subclass__(cls):
        rules.ALL.append(cls.__name__)

class Cut(Rule):
    pass

@allback.task
def solve(cx):
    return Cut.__name__ in rules.ALL

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave False" ]
