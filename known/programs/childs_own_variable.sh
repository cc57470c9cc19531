# A script's main block loads a variable of the environment from a file, and an installed program that its task starts reads the worker's.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo DEPTH=9 >.env
cat >main.py <<'END'
import allback, os, subprocess

@allback.task
def look(cx):
    return subprocess.run(["printenv", "DEPTH"], capture_output=True, text=True).stdout or "unset"

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        os.environ.update(line.strip().split("=") for line in open(".env"))
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != unset ]]
