# Promise: resources.md: a worker keeps tasks within --task-memory, with the processes that they
# start. Only mapped files and tables do not count.
# Cause: crates/allback/src/process/memory.rs reads RssAnon, but anonymous shared memory, which is
# Python's default for mmap, is in RssShmem. crates/allback/src/worker/memory/children.rs finds no
# process whose parent has ended.
# Expected: Both jobs fail by name, as those of the control do.
# Got: Both take three times the limit unnoticed.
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
mkdir project && cat >project/main.py <<'END'
import allback, mmap, subprocess, sys, time

@allback.task
def buffer(cx, is_control):
    memory = mmap.mmap(-1, 600 << 20, mmap.MAP_PRIVATE) if is_control else mmap.mmap(-1, 600 << 20)
    for _ in range(600):
        memory.write(b"x" * (1 << 20))
    time.sleep(10)

@allback.task
def background(cx, is_control):
    solver = f"{sys.executable} -c 'import time; x = b\"x\" * (600 << 20); time.sleep(10)'"
    subprocess.run(solver if is_control else solver + " &", shell=True, capture_output=True)
END
allback worker --dir tables --allow-programs --task-memory 200MiB >worker.log 2>&1 &
missed=
for type in buffer background; do
    timeout 80 allback submit $type $type "[${CONTROL:-0}]" --program project/main.py --wait >wait.log 2>&1
    case $? in 0) missed="$missed $type" ;; 3) grep -q 'does not fit' wait.log || exit 2 ;; *) exit 2 ;; esac
done
[ -z "$missed" ] || shown "these kept 600 MiB for 10 s under a limit of 200:$missed"
