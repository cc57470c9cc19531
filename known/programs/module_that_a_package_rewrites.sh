# An installed package rewrites a module elsewhere. A worker that has yet to import it takes that for an edit, and runs the old text.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
echo "N = 2" >rules.py
cat >work.py <<'END'
import allback, logging

@allback.task
def write(cx, file):
    logging.FileHandler(file).emit(logging.makeLogRecord({"msg": "N = 1000"}))

@allback.task
def solve(cx):
    import rules
    return rules.N
END
cat >main.py <<'END'
import allback, work

with allback.LocalCluster(1) as cluster:
    # As another worker would.
    work.write(None, "rules.py")
    print("the job gave", *cluster.submit_json("job", "solve", None).results(check=False))
END
said=$(python main.py) || exit 2
echo "$said"
[ "$said" != "the job gave 2" ]
