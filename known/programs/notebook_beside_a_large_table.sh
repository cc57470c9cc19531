# A module's unchanged table of a million lists is pickled at each submit, to see whether the notebook has changed it.
# A job takes no time beside one of a thousand (ENTRIES=1000).
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "TABLE = {n: [n, str(n)] for n in range(${ENTRIES:-1000000})}" >rules.py
ms=$(python -c '
import time, allback, rules

@allback.task
def solve(cx):
    return len(rules.TABLE)

with allback.LocalCluster(1) as cluster:
    cluster.run(solve)
    began = time.monotonic()
    cluster.submit("job", solve)
    print(round(1000 * (time.monotonic() - began)))
') || exit 2
echo "a submit took $ms ms"
((ms <= 1000))
