# A setter that the script spells is compared even if it has never run, and a package's lazy start counts as its effect.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, mimetypes, sys

def serve_reports():
    mimetypes.add_type("text/lemma", ".lemma")

@allback.task
def look(cx):
    return mimetypes.guess_type("a.txt")[0]

if __name__ == "__main__":
    if not sys.argv[1:]:
        mimetypes.guess_type("a.txt")
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py ${CONTROL:+control}) || exit 2
echo "$said"
[[ $said = text/plain ]]
