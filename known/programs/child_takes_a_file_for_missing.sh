# A task's shell looks for a file that has stayed behind, and goes on as if it did not exist.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
truncate -s 64M large.txt || exit 2
cat >main.py <<'END'
import allback, subprocess

@allback.task
def look(cx):
    return "missing" if subprocess.call(["test", "-f", "large.txt"]) else "there"

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != missing ]]
