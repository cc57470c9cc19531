# Without shipping, a worker compares variables as its import left them. So a job gets one as an earlier job has changed it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback

OPTIONS = {"depth": 9}

@allback.task
def solve(cx, **options):
    OPTIONS.update(options)
    return OPTIONS["depth"]

if __name__ == "__main__":
    with allback.LocalCluster(1, slots=1, modules=[__file__], ship=False) as cluster:
        cluster.run(solve, depth=2)
        try:
            print(*cluster.run(solve).results)
        except allback.JobFailed:
            print("refused")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != 2 ]]
