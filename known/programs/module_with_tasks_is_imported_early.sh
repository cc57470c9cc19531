# A module with tasks that only a function would import has acted on the job, though nothing has called that function.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >plugin.py <<'END'
import allback, rules

rules.ALL.append("cut")

@allback.task
def cut(cx): pass
END
cat >rules.py <<'END'
ALL = []

def allow_cuts():
    import plugin

def answer():
    return ALL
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
