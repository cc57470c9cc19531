# Promise: failures.md: after `excuse` a task is tried for as long as it takes. resources.md: a job
# fails for memory only if its task does not fit.
# Cause: crates/allback/src/worker/runner.rs takes any excused error for a kill by the kernel if
# `oom_kill` in /proc/vmstat has risen (crates/allback/src/worker/memory/will.rs). That counts the
# whole machine, and nobody asks whether the run's process has died. A file stands in for
# /proc/vmstat.
# Expected: `done` once the outage is over.
# Got: `failed`: "was killed by the kernel, with 0 MiB of memory. It does not fit even alone there".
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
echo allback 2 prove
while read -r _ n _; do
    if [ -e "$TOP/licence" ]; then echo "$n done"; else echo "$n excuse"; echo "$n error : the licence server is down"; fi
done
END
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN 2>bank.log &
for n in 1 2 3; do allback worker --domain d$n --host-label h$n -- sh prover >w$n.log 2>&1 & done
allback submit job prove 0 >/dev/null || exit 2
# The outage lasts 90 s. Meanwhile somebody else's container on that machine meets its own limit every 5 s.
for n in $(seq 101 118); do
    allback wait job --timeout 5s >/dev/null 2>&1
    [ $? = 5 ] || break
    [ -n "${CONTROL:-}" ] || echo "oom_kill $n" 1<>vmstat
done
touch licence
allback wait job --timeout 60s 2>/dev/null
case $? in 0) ;; 3) shown "the job failed for a kill by the kernel, though none of its processes was killed" ;; *) exit 2 ;; esac
