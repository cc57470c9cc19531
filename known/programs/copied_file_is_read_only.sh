# A task copies one of its job's files with its mode, and cannot append to its own copy.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo 'p cnf 1 1' >base.cnf
cat >main.py <<'END'
import allback, shutil, tempfile

@allback.task
def append(cx):
    with tempfile.TemporaryDirectory() as folder:
        try:
            return open(shutil.copy("base.cnf", folder), "a").write("1 0")
        except PermissionError:
            return "denied"

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(append).results)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != denied ]]
