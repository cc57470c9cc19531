# A call into a known package passes unless `_known.py` lists its name, and it lists no private name and few of `register`.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, decimal, numbers

@allback.task
def look(cx):
    return isinstance(decimal.Decimal(1), numbers.Real)

if __name__ == "__main__":
    numbers.Real.register(decimal.Decimal)
    with allback.LocalCluster(1) as cluster:
        try:
            print(*cluster.run(look).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != False ]]
