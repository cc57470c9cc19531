# Promise: suspending.md: when machines have notice, suspend at once; whatever workers cannot reach
# goes through the machine that runs the command.
# Cause: crates/store/src/errands/crew.rs tries each of a table's three disks in turn, for up to 60
# s each. The S3 library spends nearly all of that on 11 tries to connect
# (crates/place/src/storage.rs keeps its defaults). The workers leave after 30 s. Without notice the
# job is paused for about 3 minutes.
# Expected: `suspended` within the notice.
# Got: No copy, and a command that waits for tables whose machines have gone.
# CONTROL=1 leaves the trigger out. It needs root. It has processes, mounts and a network of its
# own, so it reaches nothing else and leaves nothing behind.
command -v curl >/dev/null || exit 2
command -v minio >/dev/null || exit 2
command -v nft >/dev/null || exit 2
command -v setpriv >/dev/null || exit 2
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
export AWS_ACCESS_KEY_ID=made-up AWS_SECRET_ACCESS_KEY=only-for-this-test AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:9000
mkdir -p s3/jobs
HOME=$TOP MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --quiet --address 127.0.0.1:9000 s3 >minio.log 2>&1 &
for _ in $(seq 150); do curl -sf $AWS_ENDPOINT_URL/minio/health/cluster && break; sleep 0.2; done
# As in the fleet guide, the workers run as a user of their own.
cp "$(command -v allback)" allback && mkdir -m 777 disks || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN 2>bank.log &
# The job makes one small table, and then goes on for ever with it.
cat >prover <<'END'
echo allback 2 first step
while read -r _ n type _; do
    if [ $type = first ]; then printf '%s put 5\nlemma' $n; read -r _; else touch disks/running; sleep 0.2; fi
    echo "$n spawn step tables=0 : 0"
    echo "$n done"
done
END
workers=
for n in 0 1 2; do
    setpriv --reuid 7400 --regid 7400 --clear-groups ./allback worker --dir disks/w$n --domain d$n --slots 1 -- sh prover >w$n.log 2>&1 &
    workers="$workers $!"
done
allback submit job first 0 >/dev/null || exit 2
for _ in $(seq 300); do [ -e disks/running ] && break; sleep 0.1; done
[ -e disks/running ] && sleep 2 || exit 2
# The workers have no way to S3, and the command has. A cloud's firewall drops such packets.
[ -n "${CONTROL:-}" ] ||
    nft "add table ip wall; add chain ip wall out { type filter hook output priority 0; }; add rule ip wall out meta skuid 7400 tcp dport 9000 drop" || exit 2
# All machines get notice, and the job is suspended at once.
kill -TERM $workers
SECONDS=0
timeout 100 allback suspend job --to s3://jobs/job 2>suspend.log && { echo "suspended after $SECONDS s"; exit 0; }
[ $? = 124 ] || { cat suspend.log; exit 2; }
tail -n 2 suspend.log w?.log
shown "a job with one table of 5 bytes was not suspended after $SECONDS s, and its workers have gone"
