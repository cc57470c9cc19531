# What could not travel fails where its name is looked up, and a loop over the values of a class or a module looks up no name.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, sqlite3

class Facts:
    pass

@allback.task
def look(cx):
    return any(type(it) is sqlite3.Connection for it in vars(Facts).values())

if __name__ == "__main__":
    Facts.groups = sqlite3.connect(":memory:")
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != False ]]
