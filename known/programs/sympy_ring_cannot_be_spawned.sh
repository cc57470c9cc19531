# A spawn or a result is first pickled in the usual way, which raises for sympy's rings and finite fields before their own way is tried.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, sympy, sys

@allback.task
def square(cx, it):
    return str(it * it) if sys.argv[1:] else [it * it]

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            print("done", *cluster.run(square, sympy.ring("a", sympy.QQ)[1] + 1).results)
        except allback.AllbackError as error:
            print(error)
END
said=$(python main.py ${CONTROL:+control}) || exit 2
echo "$said"
[[ $said = done* ]]
