# A notebook changes a module of Python's own, of which the worker has its own too.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, string

string.digits = "01"

@allback.task
def solve(cx):
    return len(string.digits)

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
') || exit 2
echo "$said"
[ "$said" != "the job gave 10" ]
