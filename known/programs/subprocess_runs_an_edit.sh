# A task starts another interpreter with an empty environment, which imports one of its modules. That has been edited since the job began.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1" >rules.py
cat >work.py <<'END'
import allback, os, subprocess, sys, rules

@allback.task
def solve(cx):
    folder = os.path.dirname(rules.__file__)
    os.system(f"sed -i s/1/1000/ {folder}/rules.py")
    code = "import rules; print(rules.N)"
    return rules.N, int(subprocess.check_output([sys.executable, "-c", code], cwd=folder, env={}))
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(work.solve).results[0])
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 1 1000" ]
