# The same first task has other bytes in another process, since its set has another order there.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback

class Axioms(set):
    def __reduce__(self):
        return Axioms, (list(self),)

@allback.task
def count(cx, axioms):
    return len(axioms)
END
cat >main.py <<'END'
import os, subprocess, sys, allback, work

with allback.LocalCluster(1) as cluster:
    env = {**os.environ, "ALLBACK_JOIN": cluster.join, "ALLBACK_CREDENTIALS": f"{cluster.dir}/credentials"}
    code = "import allback, work; allback.Client().submit('job', work.count, work.Axioms('abcdefgh'))"
    for seed in "12":
        subprocess.run([sys.executable, "-c", code], env=env | {"PYTHONHASHSEED": seed}, check=True)
END
said=$(python main.py 2>&1) && exit 0
grep "a different job was already submitted" <<<"$said" && exit 1
exit 2
