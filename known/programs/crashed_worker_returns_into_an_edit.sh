# Without shipping, a worker that is started anew after a crash imports the edited file, and no longer has the version of a running job.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
cat >main.py <<'END'
import allback, os, time

@allback.task
def solve(cx):
    if not os.path.exists("edited"):
        os.system(f"touch edited; echo '# A note.' >>{__file__}; kill -KILL {os.getppid()}")
        time.sleep(5)

if __name__ == "__main__":
    with allback.LocalCluster(1, modules=[__file__], ship=False) as cluster:
        job = cluster.submit("job", solve)
        try:
            print(job.wait(12).verdict)
        except TimeoutError:
            print("waits")
END
said=$(python main.py) || exit 2
echo "$said"
[[ $said != waits ]]
