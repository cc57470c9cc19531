# A test under pytest sets a variable of its task's module, and the job has the old value.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback

DEPTH = 1

@allback.task
def solve(cx):
    return DEPTH
END
cat >test_work.py <<'END'
import allback, work

def test_depth(monkeypatch):
    monkeypatch.setattr(work, "DEPTH", 9)
    with allback.LocalCluster(1) as cluster:
        print("the job gave", *cluster.run(work.solve).results)
END
said=$(python -m pytest -qs test_work.py) || exit 2
grep -o "the job gave 1" <<<"$said" && exit 1
grep -q "the job gave 9" <<<"$said" || exit 2
