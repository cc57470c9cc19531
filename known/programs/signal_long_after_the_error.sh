# On each of three workers, a task's child is stopped half a second before the worker is. The job fails of that.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import os, signal, threading, allback

@allback.task
def solve(cx):
    if sum(it.startswith("try") for it in os.listdir()) < 3:
        os.mkdir(f"try{len(os.listdir())}")
        threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGTERM]).start()
        raise RuntimeError("the solver was stopped")

if __name__ == "__main__":
    with allback.LocalCluster(2, modules=[__file__], ship=False) as cluster:
        print("the job is", cluster.submit("job", solve).wait(60, check=False).verdict)
END
said=$(python main.py 2>/dev/null) || exit 2
echo "$said"
[ "$said" = "the job is done" ]
