# Placeholders need access times in /dev/shm or another tmpfs (prover/src/wire.rs). Without those a shipped task is excused, and waits for another worker.
# CONTROL=1 leaves the mount as it is.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir .hidden && head -c 100000000 /dev/zero >.hidden/large
cat >main.py <<'END'
import allback

@allback.task
def solve(cx):
    cx.add("solved", 1)

if __name__ == "__main__":
    with allback.LocalCluster(1) as cluster:
        try:
            print("the job is", cluster.submit("job", solve).wait(30, check=False).verdict)
        except TimeoutError:
            print("the job waits")
END
[ "${CONTROL:-}" = 1 ] && times=relatime || times=noatime
others="for it in /run/lock /run /tmp /dev; do mount -o remount,bind,$times \$it; done 2>/dev/null"
said=$(unshare --mount sh -c "$others; mount -t tmpfs -o $times tmpfs /dev/shm && python main.py 2>/dev/null") || exit 2
echo "$said"
[ "$said" = "the job is done" ]
