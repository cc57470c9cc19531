# A script that comes from a pipe has no text, so a plain value that it assigns in a known package stays behind.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, string

@allback.task
def look(cx):
    return string.digits

if __name__ == "__main__":
    string.digits = "01"
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python ${CONTROL:+main.py} <main.py) || exit 2
echo "$said"
[[ $said != 0123456789 ]]
