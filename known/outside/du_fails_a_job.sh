# Promise: programs.md: a task fails if any of *its* processes opens a placeholder.
# Cause: inotify does not say who has opened a folder (crates/prover/src/placeholders.rs), and each
# use is charged. So whatever walks a worker's folder more often than a task lasts uses up all its
# tries. Every job of a Python client has placeholders. Emptying /dev/shm that often does the same.
# Expected: `done`.
# Got: `failed`: "/ has not travelled with the job, and a task has looked there".
# CONTROL=1 leaves the trigger out. It needs root. It has processes, mounts and a network of its
# own, so it reaches nothing else and leaves nothing behind.
set -u
if [ -z "${TOP:-}" ]; then
    TOP=$(mktemp -d) && chmod 755 "$TOP" || exit 2
    TOP=$TOP timeout --signal=KILL 175 unshare --net --pid --fork --kill-child --mount-proc bash "$0"
    code=$?
    [ -e "$TOP/shown" ] || [ $code = 0 ] || code=2
    rm -rf "$TOP"
    exit $code
fi
cd "$TOP" && ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
unset ${!ALLBACK_@} ${!AWS_@} http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
export PYTHONDONTWRITEBYTECODE=1 ALLBACK_PROGRAM_DIR=$TOP/cluster/programs
umask 022
shown() { echo "$*"; touch "$TOP/shown"; exit 1; }
mkdir project
cat >project/main.py <<'END'
import allback, time

@allback.task
def think(cx):
    time.sleep(4)  # It opens no file.
    cx.add("proved")

if __name__ == "__main__":
    allback.Client().submit("job", think)
END
allback up --dir cluster --allow-programs >up.log 2>&1 &
for _ in $(seq 600); do [ -e cluster/cluster.json ] && break; sleep 0.1; done
. cluster/env || exit 2
# Somebody measures the folder more often than a task lasts, as a kubelet does with an emptyDir once a minute.
[ -n "${CONTROL:-}" ] || while sleep 3; do du -s cluster >/dev/null 2>&1; done &
(cd project && python main.py) || exit 2
allback wait job --timeout 140s >wait.log 2>/dev/null
code=$?
cat wait.log
[ $code != 3 ] || shown "the job failed, since another process had run du"
[ $code = 0 ] || exit 2
