# What could not travel fails where its name is looked up, and a loop over a dictionary's values looks up no name.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, sqlite3

@allback.task
def look(cx):
    return any(type(it) is sqlite3.Connection for it in FACTS.values())

if __name__ == "__main__":
    FACTS = {"groups": sqlite3.connect(":memory:")}
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != False ]]
