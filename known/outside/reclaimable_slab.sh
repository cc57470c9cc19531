# Promise: resources.md: runs are stopped as memory runs out. A task runs to completion.
# Cause: crates/store/src/cache/spare.rs takes only pages of files off `memory.current`. That also
# has `slab_reclaimable`, the cache of names and inodes, which the kernel gives up only when
# somebody takes the memory. The worker stops each run before it can. The group's files are
# stand-ins, and the control has the same bytes as pages of files.
# Expected: `done` in 2 s.
# Got: The task is stopped at each try.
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
# Stand-ins for the files of a container's control group of 1 GiB. The kernel is modelled: tasks get memory, and the cache gives way.
mount -t tmpfs tmpfs /sys/fs/cgroup || exit 2
cat >kernel.py <<'END'
import glob, os, time
LIMIT = 1 << 30
def write(name, text):
    with open("/sys/fs/cgroup/new", "w") as file:
        file.write(text)
    os.rename("/sys/fs/cgroup/new", "/sys/fs/cgroup/" + name)
def anonymous(path):
    try:
        return sum(int(it.split()[1]) << 10 for it in open(path) if it.startswith("RssAnon"))
    except OSError:
        return 0
while True:
    anon = sum(map(anonymous, glob.glob("/proc/[0-9]*/status")))
    cache = max(0, LIMIT - anon - (4 << 20)) if os.path.exists("filled") else 0
    files, slab = (cache, 0) if os.environ.get("CONTROL") else (0, cache)
    write("memory.stat", f"anon {anon}\nactive_file 0\ninactive_file {files}\nunevictable 0\nslab_reclaimable {slab}\n")
    write("memory.current", f"{anon + cache}\n")
    write("memory.max", f"{LIMIT}\n")
    time.sleep(0.02)
END
python kernel.py &
for _ in $(seq 100); do [ -e /sys/fs/cgroup/memory.max ] && break; sleep 0.1; done
mkdir project && cat >project/main.py <<'END'
import allback, time

@allback.task
def think(cx):
    state = b"x" * (50 << 20)
    time.sleep(2)
    cx.add("bytes", len(state))
END
allback up --dir cluster --workers 1 --memory-budget 100MiB --allow-programs >up.log 2>&1 &
for _ in $(seq 600); do [ -e cluster/cluster.json ] && break; sleep 0.1; done
. cluster/env || exit 2
timeout 40 allback submit before think '[]' --program project/main.py --wait >/dev/null 2>&1 || exit 2
# By now, tasks have looked at so many names of files that the cache of those fills the group.
touch filled && sleep 11
allback submit job think '[]' --program project/main.py >/dev/null || exit 2
allback wait job --timeout 60s 2>/dev/null && exit 0
allback status | tail -n 5
stops=$(cat cluster/logs/*.log | grep -c 'memory is short') || exit 2
shown "a task of 50 MiB in a group of 1 GiB was stopped for memory $stops times, and its job is not done"
