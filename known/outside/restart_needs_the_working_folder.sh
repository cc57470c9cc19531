# Promise: time-limits.md: to restart, a worker executes its own program anew, so it needs no
# supervisor.
# Cause: crates/allback/src/worker/restart.rs changes to the folder that the worker was started in,
# by its path, and the restart fails if that has gone.
# Expected: The worker restarts, and the large task's job fails by name.
# Got: The worker exits with "cannot start: No such file or directory", without handing over its
# tables.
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
export PYTHONDONTWRITEBYTECODE=1
umask 022
shown() { echo "$*"; touch "$TOP/shown"; exit 1; }
allback credentials credentials >/dev/null || exit 2
export ALLBACK_JOIN=127.0.0.1:7400 ALLBACK_CREDENTIALS=$TOP/credentials
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN --copies 1 2>bank.log &
mkdir project release && cat >project/main.py <<'END'
import allback, time

@allback.task
def take(cx, mib):
    memory = [b"x" * (1 << 20) for _ in range(mib)]
    time.sleep(2)
END
(cd release && exec allback worker --dir "$TOP/tables" --allow-programs --task-memory 200MiB) >worker.log 2>&1 &
worker=$!
timeout 60 allback submit small take 1 --program project/main.py --wait >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || rmdir release # An old deployment is cleared away.
# This task is too large, so the worker restarts to try it in a new process.
timeout 30 allback submit large take 600 --program project/main.py --wait >/dev/null 2>&1
grep -q restarting worker.log || exit 2
kill -0 $worker 2>/dev/null || shown "the worker has ended: $(tail -n 1 worker.log)"
