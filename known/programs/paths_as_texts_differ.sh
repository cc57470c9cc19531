# A main block's list has a path as a text. It stays the client's, and so differs from that which a task makes.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
touch a.cnf
cat >main.py <<'END'
import allback, os

@allback.task
def look(cx):
    return os.path.abspath("a.cnf") in HARD

if __name__ == "__main__":
    HARD = [os.path.abspath("a.cnf")]
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(look).results)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said = True ]]
