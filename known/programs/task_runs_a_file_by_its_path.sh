# A task runs one of its modules by `runpy.run_path`. That has been edited since the job began.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 1" >rules.py
cat >work.py <<'END'
import allback, os, runpy, rules

@allback.task
def solve(cx):
    os.system(f"sed -i s/=.1$/=1000/ {rules.__file__}")
    return rules.N, runpy.run_path(rules.__file__)["N"]
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    print("the job gave", *cluster.run(work.solve).results[0])
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 1 1000" ]
