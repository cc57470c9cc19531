# A package that only the client uses does not count, though it may patch one that the job uses, as `tqdm.pandas()` does.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir site-packages
printf 'import string\ndef install(): string.digits = "01"\n' >site-packages/binary.py
cat >main.py <<'END'
import allback, binary, string

@allback.task
def look(cx):
    return string.digits

if __name__ == "__main__":
    binary.install()
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(PYTHONPATH=$dir/site-packages python main.py) || exit 2
echo "$said"
[[ $said != 0123456789 ]]
