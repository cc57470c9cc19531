# A package on `PYTHONPATH` has no `RECORD`, as an egg. Its copy travels without its data, and hides the worker's own. It does not with RECORD=1.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir -p lib/solver lib/solver-1.0.dist-info && echo 7 >lib/solver/axioms.txt
echo 'import pathlib; AXIOMS = pathlib.Path(__file__).with_name("axioms.txt").read_text()' >lib/solver/__init__.py
[ "$RECORD" != 1 ] || echo "solver/__init__.py,," >lib/solver-1.0.dist-info/RECORD
said=$(PYTHONPATH=$dir/lib python -c '
import allback, solver

@allback.task
def solve(cx):
    return solver.AXIOMS

with allback.LocalCluster(1) as cluster:
    cluster.run(solve)
' 2>&1) && exit 0
grep "FileNotFoundError.*axioms.txt" <<<"$said" && exit 1
exit 2
