# A script assigns to its task's module a value that is not plain data.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback, fractions

BOUND = fractions.Fraction(1, 2)

@allback.task
def solve(cx):
    return str(BOUND)
END
cat >main.py <<'END'
import allback, fractions, work

work.BOUND = fractions.Fraction(1, 9)
with allback.LocalCluster(1) as cluster:
    print(*cluster.run(work.solve).results)
END
said=$(python main.py) || exit 2
echo "the script has 1/9, and the job gave $said"
[ "$said" = 1/9 ]
