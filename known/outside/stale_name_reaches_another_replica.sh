# Promise: banks.md: a bank resumes when its last replica is back.
# Cause: A name that is out of date may lead to another replica, or to the caller itself.
# crates/consensus/src/peers.rs disregards the answers, but it keep the link for as long as they
# come, so the name is never looked up again.
# Expected: A leader within 5 s of the names being right.
# Got: None, until replicas are restarted. `status` says to start one that is running, or to declare
# its disk gone.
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
touch hosts && mount --bind hosts /etc/hosts || exit 2
names() { printf '127.0.1.%s a\n127.0.1.%s b\n127.0.1.%s c\n' "$@" >hosts; }
start() { # the addresses of a, b and c
    pids=
    for name in a b c; do
        allback bank --dir $name --listen 127.0.1.$1:7400 --advertise $name:7400 --domain $name 2>>$name.log &
        pids="$pids $!" && shift
    done
}
export ALLBACK_JOIN=a:7400,b:7400,c:7400
allback bank create --dir a --peers $ALLBACK_JOIN >/dev/null || exit 2
names 1 2 3 && start 1 2 3
allback status >/dev/null || exit 2

# The upgrade of containers.md: `allback stop`, and all pods are deleted. The new ones get addresses from the same pool.
allback stop >/dev/null || exit 2
wait $pids
rm -rf /dev/shm/*
[ -n "${CONTROL:-}" ] && new='4 5 6' || new='2 5 6' # That of a was b's.
start $new
# The names follow after 3 s. A cluster's name server may keep an answer for 30.
sleep 3 && names $new

allback status --connect-timeout 60s >/dev/null 2>status.log && exit 0
tail -n 1 status.log
kill -0 $pids || exit 2
kill -KILL $pids; wait $pids 2>/dev/null
start $new && allback status >/dev/null || exit 2
shown "no leader 60 s after every name was right and every replica ran; a restart at the same addresses cured it"
