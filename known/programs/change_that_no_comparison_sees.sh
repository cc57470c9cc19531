# The client changes three things from 1 to 9, and its task still finds 1.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
import builtins, sys

class Engine:
    def __init__(self): self.score = lambda: 1
    def __getstate__(self): return {}

ENGINE, N = Engine(), 1
builtins.SETTINGS = SETTINGS = {"depth": 1}

def answer():
    return [ENGINE.score(), SETTINGS["depth"], sys.modules[__name__].N]
END
cat >main.py <<'END'
import allback, rules

@allback.task
def solve(cx):
    return rules.answer()

if __name__ == "__main__":
    rules.ENGINE.score, rules.SETTINGS["depth"] = lambda: 9, 9
    rules.__class__ = type("Module", (type(rules),), {"N": property(lambda _: 9)})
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
