# A notebook's function under `singledispatch` keeps weak references, and so cannot be pickled.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
said=$(python -c '
import allback, functools

@functools.singledispatch
def size(it): return 0

@allback.task
def solve(cx):
    return size(1)

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(solve).results)
' 2>&1) && exit 0
grep "cannot pickle" <<<"$said" && exit 1
exit 2
