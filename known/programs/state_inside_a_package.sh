# A script's main block changes a package's state by a call that is not named like a setter, and its task finds the package as the import has left it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo 'text/lemma lemma' >types
cat >main.py <<'END'
import allback, mimetypes

@allback.task
def look(cx):
    return mimetypes.guess_type("a.lemma")[0] or "unknown"

if __name__ == "__main__":
    mimetypes.init(["types"])
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != unknown ]]
