# Promise: suspending.md: whatever workers cannot reach goes through the machine that runs the
# command, and says so.
# Cause: crates/store/src/errands/crew.rs gives a worker 60 s times the table's objects, whether or
# not it makes progress, and it then tries the next. By the code that is 21 minutes for this table
# of 100 MiB, and over 3 hours for 1 GiB.
# Expected: The job is resumed within seconds, or a minute.
# Got: Nothing after 130 s, and no word why.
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
head -c 100M /dev/urandom >large && mkdir shared || exit 2
cat >prover <<'END'
echo allback 2 first step
while read -r _ n type _; do
    case $type in
    first) echo "$n put file : $TOP/large"; read -r _; echo "$n spawn step tables=0 : 0" ;;
    step) touch running; sleep 0.2; echo "$n spawn step tables=0 : 0" ;;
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
[ -e running ] && allback suspend job --to place && mv place shared/job || exit 2
timeout 130 allback resume shared/job >/dev/null
case $? in 0) ;; 124) shown "the command, which can read the copy, had not resumed it after 130 s" ;; *) exit 2 ;; esac
