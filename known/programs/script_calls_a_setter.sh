# A script changes its task's module through a function that does more than set a variable.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback

DEPTH = 1

def configure(depth):
    global DEPTH
    DEPTH = max(depth, 1)

@allback.task
def solve(cx):
    return DEPTH
END
cat >main.py <<'END'
import allback, work

work.configure(9)
with allback.LocalCluster(1) as cluster:
    print(*cluster.run(work.solve).results)
END
said=$(python main.py) || exit 2
echo "the script has 9, and the job gave $said"
[ "$said" = 9 ]
