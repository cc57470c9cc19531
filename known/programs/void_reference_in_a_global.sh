# A task finds a global's reference void after a fence, does without it, and leaves it there.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >work.py <<'END'
import allback, os, time

CACHE = []

@allback.task
def fill(cx):
    if not CACHE:
        CACHE.append(cx.put(b"lemmas"))
        while not cx.is_cancelled():
            os.system(f"kill -STOP {os.getpid()}; sleep 4; kill -CONT {os.getpid()}")
            time.sleep(1)

@allback.task
def solve(cx):
    try:
        return len(cx.map(CACHE[0]))
    except allback.Fenced:
        return len(b"lemmas")
END
said=$(python -c '
import allback, work

with allback.LocalCluster(1) as cluster:
    cluster.run(work.fill)
    try:
        cluster.submit("solve", work.solve).wait(10)
        print("the job ended")
    except TimeoutError:
        print("the job goes on")
') || exit 2
echo "$said"
[ "$said" != "the job goes on" ]
