# A notebook changes a module that it has imported. The module travels as its file.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 2" >rules.py
said=$(python -c '
import allback, rules

rules.N = 1000

@allback.task
def solve(cx):
    return rules.N

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
