# A function that is assigned inside a package stays behind.
# `_settings.py` sees the assignment, and drops it without an error since its value is not plain.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os
from fractions import Fraction

@allback.task
def look(cx):
    return str(Fraction(1, 2))

if __name__ == "__main__":
    if not os.environ.get("CONTROL"):
        Fraction.__str__ = lambda it: f"(/ {it.numerator} {it.denominator})"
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
