# Promise: a healed cluster never spends 5 s with neither a task running nor a verdict.
# Cause: crates/protocol/src/dialer.rs keep a line for as long as it answers pings. If the leader's
# name has led to a follower, it is never dialed again.
# Expected: The worker joins once the name is right.
# Got: It says that no cluster answers, for as long as that replica leads.
# CONTROL=1 leaves the trigger out. It needs root. It has processes, mounts and a network of its
# own, so it reaches nothing else and leaves nothing behind.
command -v jq >/dev/null || exit 2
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
touch hosts && mount --bind hosts /etc/hosts || exit 2
names() { printf '127.0.1.%s r1\n127.0.1.%s r2\n127.0.1.%s r3\n' "$@" >hosts; }
cat >prover <<'END'
echo allback 2 one
while read -r _ n _; do echo "$n done"; done
END
export ALLBACK_JOIN=r1:7400,r2:7400,r3:7400
names 1 2 3
allback bank create --dir r1 --peers $ALLBACK_JOIN >/dev/null || exit 2
for n in 1 2 3; do allback bank --dir r$n --listen 127.0.1.$n:7400 --advertise r$n:7400 --domain d$n 2>r$n.log & done
allback submit job one 0 >/dev/null && sleep 2 || exit 2
leader() { allback status --json | jq -er '.banks[0].replicas[] | select(.leads).address[1:2]'; }
leader=$(leader) || exit 2

# For 3 s, while the worker dials, the leader's name still gives an address that has passed to a follower.
[ -n "${CONTROL:-}" ] || names $(echo 1 2 3 | tr $leader $((leader % 3 + 1)))
allback worker --slots 1 --connect-timeout 10m -- sh prover >worker.log 2>&1 &
sleep 3 && names 1 2 3

allback wait job --timeout 60s >/dev/null 2>&1 && exit 0
tail -n 1 worker.log
[ "$(leader)" = $leader ] || exit 2
shown "the worker had not found the leader 60 s after every name was right"
