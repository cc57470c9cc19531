# Two nodes that keep their hashes are in each other's sets.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
printf 'class Node:\n def __init__(self, name): self.name, self.next, self.h = name, set(), hash(name)\n def __hash__(self): return self.h\n' >rules.py
said=$(python -c '
import allback
from rules import Node

a, b = Node("a"), Node("b")
a.next.add(b), b.next.add(a)

@allback.task
def solve(cx):
    return b in a.next

with allback.LocalCluster(1) as cluster:
    try:
        print("the job gave", *cluster.run(solve).results)
    except (allback.AllbackError, TypeError) as error:
        print(error)
') || exit 2
echo "$said"
[ "$said" = "the job gave True" ]
