# A script reads its command line at its top, and its workers were started with another.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback, subprocess, sys

DEPTH = 9 if "--deep" in sys.argv else 1

@allback.task
def solve(cx):
    return DEPTH

if __name__ == "__main__" and sys.argv[1:]:
    print(*allback.Client(sys.argv[1], credentials=sys.argv[2]).run(solve).results)
elif __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        client = [sys.executable, "work.py", cluster.join, cluster.dir / "credentials", "--deep"]
        subprocess.run(client, check=True)
END
said=$(python work.py) || exit 2
echo "the script has 9, and the job gave $said"
[ "$said" = 9 ]
