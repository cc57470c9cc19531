# A module makes a list of a set of texts, whose order goes by the process's hashes.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >rules.py <<'END'
SYMBOLS = list(set("abcdefghijklmnopqrstuvwxyz"))
END
unset PYTHONHASHSEED
said=$(python -c '
import allback, rules

def answer():
    return "".join(rules.SYMBOLS)

@allback.task
def solve(cx):
    return answer()

with allback.LocalCluster(1) as cluster:
    print(answer(), *cluster.run(solve).results)
') || exit 2
read -r here there <<<"$said"
echo "the notebook has $here, and the job gave $there"
[ "$here" = "$there" ]
