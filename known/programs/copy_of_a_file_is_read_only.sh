# A job's files are read-only by their modes, and `cp` copies those along. A shell then goes on without what it appends.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo '1 2 0' >base.cnf
cat >main.py <<'END'
import allback, subprocess, tempfile

@allback.task
def look(cx):
    with tempfile.TemporaryDirectory() as it:
        return int(subprocess.check_output(f"cp base.cnf {it}/a; echo 1 0 >>{it}/a; wc -l <{it}/a", shell=True))

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(look).results)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said = 2 ]]
