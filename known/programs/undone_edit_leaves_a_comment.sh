# A task's child reads an edit, which is undone before the task ends, but for a comment. The job is done with the edit's answer.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1" >rules.py
cat >work.py <<'END'
import allback, os, pathlib, subprocess, sys, rules

@allback.task
def solve(cx):
    folder, original = os.path.dirname(rules.__file__), pathlib.Path(os.environ["RULES"])
    is_first = "again" not in original.read_text()
    if is_first:
        os.system(f"echo 'N = 1000' >{original}")
    found = subprocess.check_output([sys.executable, "-Bc", "import rules; print(rules.N)"], cwd=folder)
    if is_first:
        os.system(f"sleep 0.1; echo 'N = 1  # again' >{original}")
    return rules.N, int(found)
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(work.solve).results[0])
END
said=$(RULES=$dir/rules.py python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 1 1000" ]
