# A task has one child rewrite one of its modules for the next. That looks like an edit, and fails the job.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1" >rules.py
cat >work.py <<'END'
import allback, os, subprocess, sys, rules

@allback.task
def solve(cx):
    folder = os.path.dirname(rules.__file__)
    subprocess.run("echo N = 1000 >rules.py", shell=True, cwd=folder, check=True)
    return int(subprocess.check_output([sys.executable, "-c", "import rules; print(rules.N)"], cwd=folder))
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    cluster.run(work.solve)
END
said=$(python main.py 2>&1) && exit 0
grep "has read the new text" <<<"$said" && exit 1
exit 2
