# A task's shell script runs `find` on a large folder outside its project, and goes on as if that had no files.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir data project && touch data/{1..3000}.cnf && cd project || exit 2
echo 'find ../data -type f' >list.sh
cat >main.py <<'END'
import allback, subprocess

@allback.task
def look(cx):
    return "there" if subprocess.check_output(["sh", "list.sh"]) else "missing"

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
