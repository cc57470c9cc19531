# Promise: promises.md: no run is stopped before it has had its time.
# Cause: As in neighbours_oom_kills_fail_a_job.sh: crates/allback/src/worker/runner.rs takes an
# excused error for a kill by the kernel. The second time, crates/worker/src/worker/memory.rs runs
# the task that `limit` has named. A file stands in for /proc/vmstat.
# Expected: `done` by the task itself, once the outage is over.
# Got: `done` after a few seconds, by the task that gives up.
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
# A stand-in for the kernel's counters, which are for the whole machine, also inside a container.
echo 'oom_kill 100' >vmstat && mount --bind vmstat /proc/vmstat || exit 2
cat >prover <<'END'
echo allback 2 prove give_up
while read -r _ n type _; do
    if [ $type = give_up ]; then echo "$n add gave_up 1"; echo "$n done"; continue; fi
    echo "$n limit 3600 give_up : 0"
    if [ -e "$TOP/licence" ]; then echo "$n done"; else echo "$n excuse"; echo "$n error : the licence server is down"; fi
done
END
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN 2>bank.log &
for n in 1 2 3; do allback worker --domain d$n --host-label h$n -- sh prover >w$n.log 2>&1 & done
allback submit job prove 0 >/dev/null || exit 2
# The outage lasts 40 s. Meanwhile somebody else's container on that machine meets its own limit every 5 s.
for n in $(seq 101 108); do
    allback wait job --timeout 5s >/dev/null 2>&1
    [ $? = 5 ] || break
    [ -n "${CONTROL:-}" ] || echo "oom_kill $n" 1<>vmstat
done
touch licence
allback wait job --timeout 60s >wait.log 2>/dev/null || exit 2
! grep -q gave_up wait.log || shown "the job is done, and its task with a limit of an hour was replaced within $SECONDS s"
