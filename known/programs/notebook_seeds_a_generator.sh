# A notebook seeds a module's random generator, and the worker has it as its import has made it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import random
RANDOM = random.Random(1)
END
said=$(python -c '
import allback, rules

rules.RANDOM.seed(5)

@allback.task
def solve(cx):
    return rules.RANDOM.randrange(100)

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave 17" ]
