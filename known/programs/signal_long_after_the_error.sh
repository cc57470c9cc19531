# On one worker after another, a task's child is stopped half a second before the worker is. The job fails of that.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import os, signal, threading, time, allback

@allback.task
def solve(cx):
    worker = os.getppid()
    if os.path.exists(f"try{worker}"):
        time.sleep(1)
    elif sum(it.startswith("try") for it in os.listdir()) == 12:
        return
    else:
        os.mkdir(f"try{worker}")
        threading.Timer(0.5, os.kill, [worker, signal.SIGTERM]).start()
    raise RuntimeError("the solver was stopped")

if __name__ == "__main__":
    with allback.LocalCluster(4, modules=[__file__], ship=False) as cluster:
        print("the job is", cluster.submit("job", solve).wait(60, check=False).verdict)
END
said=$(python main.py 2>/dev/null) || exit 2
echo "$said"
[ "$said" = "the job is done" ]
