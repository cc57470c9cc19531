# A recursive definition of z3 stays behind.
# The definition is state in compiled code, and the function's `sexpr()` is the same without it.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os
import z3
fac, n = z3.RecFunction("fac", z3.IntSort(), z3.IntSort()), z3.Int("n")
def define(): z3.RecAddDefinition(fac, n, z3.If(n <= 0, 1, n * fac(n - 1)))
if os.environ.get("CONTROL"): define()

@allback.task
def look(cx):
    s = z3.Solver(); s.add(fac(3) != 6); return str(s.check())

if __name__ == "__main__":
    if not os.environ.get("CONTROL"):
        define()
    with allback.LocalCluster(1) as cluster:
        try:
            [got] = cluster.run(look).results
        except allback.AllbackError as error:
            print("refused", str(error)[-300:].replace("\n", " "))
            raise SystemExit
    own = look(None)
    print("same" if got == own else f"BUG: the task has {got}, its client {own}")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != BUG* ]]
