# A module keeps the decimal context of its import, and a task sets the precision through that. It is right with KEEP=0.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback, decimal, os

CONTEXT = decimal.getcontext()

@allback.task
def solve(cx):
    (decimal.getcontext() if os.environ.get("KEEP") == "0" else CONTEXT).prec = 50
    return int(decimal.Decimal(7) ** 40) % 1000

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        print(*cluster.run(solve).results)
END
said=$(python work.py) || exit 2
echo "7 ** 40 ends in 1, and the job gave $said"
[ "$said" = 1 ]
