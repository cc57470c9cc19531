# A script sets a plain variable, which a function of its module sets along with one that is not plain. It travels with LOADER=0.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback

DEPTH, SOLVER = 1, None

@allback.task
def solve(cx):
    return DEPTH

def load():
    global DEPTH, SOLVER
    DEPTH, SOLVER = 2, object()
END
[ "$LOADER" != 0 ] || sed -i '/^def load/,$d' work.py
cat >main.py <<'END'
import allback, work

work.DEPTH, work.SOLVER = 9, object()
with allback.LocalCluster(1) as cluster:
    print(*cluster.run(work.solve).results)
END
said=$(python main.py) || exit 2
echo "the script has 9, and the job gave $said"
[ "$said" = 9 ]
