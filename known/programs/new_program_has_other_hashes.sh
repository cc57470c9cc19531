# A job's new program has its own client's hashes of texts, so a tag that is made of one changes.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, subprocess, sys

@allback.task
def solve(cx):
    cx.add("solved")

@allback.task
def step(cx, is_first):
    assert is_first or sys.argv[1:]
    cx.spawn_once(hash("goal"), solve)
    if is_first:
        cx.spawn(step, False)

if __name__ == "__main__" and sys.argv[1:]:
    allback.Client(sys.argv[1]).job("job").retry(step)
elif __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        (job := cluster.submit("job", step, True, on_failure="park")).wait(check=False)
        subprocess.run([sys.executable, "main.py", cluster.join], check=True)
        print(job.wait().counters["solved"])
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said = 1 ]]
