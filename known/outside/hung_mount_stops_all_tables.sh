# Promise: suspending.md: repeating the command is harmless, and whatever workers cannot reach goes
# through the machine that runs it.
# Cause: An errand opens a folder on the threads that move all large tables
# (crates/place/src/storage.rs; crates/store/src/movers.rs). When it is given up, its turn is free
# again (crates/store/src/errands/run.rs) but its thread is not. Four times 8 errands take all 32
# (crates/store/src/blocking.rs). It takes about 2 GB of disk.
# Expected: Other jobs go on.
# Got: No worker can save a large table while the mount hangs, and `status` blames their sound
# disks.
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
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN 2>bank.log &
head -c 400M /dev/urandom >large && head -c 10M /dev/urandom >small && mkdir shared || exit 2
cat >prover <<'END'
echo allback 2 first step other
while read -r _ n type _; do
    case $type in
    first) echo "$n put file : $TOP/large"; read -r _; echo "$n spawn step tables=0 : 0" ;;
    step) touch running; sleep 0.2; echo "$n spawn step tables=0 : 0" ;;
    other) echo "$n put file : $TOP/small"; read -r _; echo "$n emit tables=0 : 0" ;;
    esac
    echo "$n done"
done
END
# For the workers alone, `shared` is a mount that never answers, as one of NFS whose server is out of their reach.
cat >workers <<'END'
[ -n "${CONTROL:-}" ] || { exec 9<>/dev/fuse && mount -i -c -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung "$TOP/shared"; } || exit
for n in 0 1 2; do allback worker --dir w$n --domain d$n --slots 2 -- sh prover >w$n.log 2>&1 9<&- & done
wait
END
unshare --mount bash workers &
allback submit job first 0 >/dev/null || exit 2
for _ in $(seq 300); do [ -e running ] && break; sleep 0.1; done
[ -e running ] && timeout 30 allback submit before other 0 --wait >/dev/null || exit 2

# A backup seems stuck, so it is interrupted and repeated.
for try in 1 2 3 4 5; do timeout --signal=INT 5 allback suspend job --keep-running --to shared/job >/dev/null 2>&1; sleep 11; done

timeout 45 allback submit after other 0 --wait >/dev/null 2>&1 && exit 0
allback status; tail -n 3 w?.log
shown "another job, which puts 10 MB and never touches that mount, had no verdict after 45 s"
