# A task looks for files that have not travelled, and goes on as if they did not exist.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir .lemmas target && touch .solverrc .lemmas/a target/{CACHEDIR.TAG,solver} $'caf\xe9.cnf' || exit 2
truncate -s 64M large.txt && chmod +x large.txt || exit 2
cat >rules.py <<'END'
import glob, os

def answer():
    left_out = os.path.exists(".solverrc"), len(glob.glob(".lemmas/*")), os.path.exists("target/solver"), len(glob.glob("*.cnf"))
    left_behind = os.access("large.txt", os.X_OK), any(it.name == "large.txt" and it.is_file() for it in os.scandir())
    return [*left_out, *left_behind]
END
cat >main.py <<'END'
import allback, rules

@allback.task
def solve(cx):
    return rules.answer()

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            [found] = cluster.run(solve).results
            print("right" if found == rules.answer() else f"wrong: {found} for {rules.answer()}")
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != wrong* ]]
