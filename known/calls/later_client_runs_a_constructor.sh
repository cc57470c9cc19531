# A client with other hashes of texts renews a result's stored hash from a new instance of its class.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os, subprocess, sys

class Var:
    count = 0
    def __init__(self, name):
        Var.count += 1
        self.name, self.id = name, Var.count
        self._hash = hash(name)
    def __hash__(self):
        return self._hash
    def __eq__(self, other):
        return self.name == other.name

@allback.task
def make(cx):
    return [Var("x"), Var("y")][::-1]

if __name__ == "__main__" and sys.argv[1:]:
    [variables] = allback.Client(sys.argv[1]).submit("variables", make).results()
    print(*(f"{it.name}={it.id}" for it in variables), Var.count)
elif __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        for seed in "11" if os.environ.get("CONTROL") else "12":
            env = {**os.environ, "PYTHONHASHSEED": seed}
            subprocess.run([sys.executable, "main.py", cluster.join], env=env, check=True)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said = $'y=2 x=1 0\ny=2 x=1 0' ]]
