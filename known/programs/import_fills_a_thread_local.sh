# A task's file sets something in a `threading.local`, which holds only for the thread that imports it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback, threading

settings = threading.local()
settings.depth = 50

@allback.task
def solve(cx):
    return getattr(settings, "depth", 0)

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(solve).results)
END
said=$(python work.py) || exit 2
echo "the task saw $said"
[ "$said" = 50 ]
