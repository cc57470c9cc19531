# A notebook that looks for subclasses sends them all, and so is refused for one that it never uses.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, threading

class Goal: pass
class Unused(Goal):
    lock = threading.Lock()
class Rule: pass

@allback.task
def solve(cx):
    return Goal.__name__, len(Rule.__subclasses__())

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
' 2>&1) && exit 0
grep "cannot pickle" <<<"$said" && exit 1
exit 2
