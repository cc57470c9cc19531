# Python calls no code of an object for `type` or `is`, so the stand-in for a value that could not travel cannot fail those.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, sqlite3

@allback.task
def look(cx):
    return type(FACTS) is sqlite3.Connection

if __name__ == "__main__":
    FACTS = sqlite3.connect(":memory:")
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != False ]]
