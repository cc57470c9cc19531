# A notebook changes a module before it imports allback, which cannot tell what the module began with.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1 + 1" >rules.py
said=$(python -c '
import rules

rules.N = 1000

import allback

@allback.task
def solve(cx):
    return rules.N

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
