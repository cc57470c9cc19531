# A script with a task sets a module's variable at its top. Its workers were given only that module, and do not run the script.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback

DEPTH = 1

@allback.task
def solve(cx):
    return DEPTH
END
cat >main.py <<'END'
import allback, work

work.DEPTH = 9

@allback.task
def other(cx):
    pass

if __name__ == "__main__":
    with allback.LocalCluster(1, modules=["./work.py"]) as cluster:
        print(*cluster.run(work.solve).results)
END
said=$(python main.py) || exit 2
echo "the script has 9, and the job gave $said"
[ "$said" = 9 ]
