# A notebook imports by its name a module's object that has a lock.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
printf 'import threading\nclass Engine:\n def __init__(self): self.lock, self.n = threading.Lock(), 2\nENGINE = Engine()\n' >rules.py
said=$(python -c '
import allback
from rules import ENGINE

@allback.task
def solve(cx):
    return ENGINE.n == 2

with allback.LocalCluster(1) as cluster:
    try:
        print("the job gave", *cluster.run(solve).results)
    except (allback.AllbackError, TypeError) as error:
        print(error)
') || exit 2
echo "$said"
[ "$said" = "the job gave True" ]
