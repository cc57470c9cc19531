# A task's solver gets Slurm's signal before the task does. A task that ignores its status ends as usual, and counts.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os, subprocess

@allback.task
def solve(cx, mark):
    solver = f"mkdir {mark} && kill -TERM $$; echo proved"
    return subprocess.run(["sh", "-c", solver], capture_output=True, text=True).stdout or "no proof"

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(solve, os.path.abspath("stopped")).results)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != "no proof" ]]
