# Promise: promises.md: a bank works while most of its replicas run and have a vote. P5 names no
# floor for lookups.
# Cause: crates/net/src/connection.rs looks the name up within each dial, and keeps no earlier
# answer. The dial is given up after 1.5 s (crates/protocol/src/dialer.rs,
# crates/consensus/src/peers.rs), but the C library asks the second name server only after 5 s.
# Expected: The job goes on, a few seconds late.
# Got: No worker, client or restarted replica connects until the first name server is back.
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
# Two name servers that know every name. The first says nothing while the file `down` exists, as a machine that is off.
cat >names.py <<'END'
import os, select, socket
servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in "12"]
for n, it in enumerate(servers):
    it.bind((f"127.0.0.{53 + n}", 53))
open("listening", "w")
while True:
    for it in select.select(servers, [], [])[0]:
        ask, who = it.recvfrom(512)
        if it is servers[0] and os.path.exists("down"):
            continue
        question = ask[12 : ask.index(0, 12) + 5]
        is_a = question[-4:-2] == b"\0\1"
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4\x7f\0\0\1" * is_a
        it.sendto(ask[:2] + b"\x85\x80\0\1\0" + bytes([is_a]) + b"\0\0\0\0" + question + record, who)
END
python names.py &
printf 'nameserver 127.0.0.53\nnameserver 127.0.0.54\n' >resolv.conf
echo 'hosts: files dns' >nsswitch.conf
mount --bind resolv.conf /etc/resolv.conf && mount --bind nsswitch.conf /etc/nsswitch.conf || exit 2
for _ in $(seq 100); do [ -e listening ] && break; sleep 0.1; done

cat >prover <<'END'
echo allback 2 count
while read -r _ n _ _ _ left; do
    sleep 0.1
    echo "$n add steps 1"
    [ "$left" = 1 ] || echo "$n spawn count : $((left - 1))"
    echo "$n done"
done
END
seats=a.bank.test:7400,b.bank.test:7401,c.bank.test:7402
replica() {
    allback bank --dir b$1 --listen 127.0.0.1:740$1 --advertise "$(echo $seats | cut -d, -f$(($1 + 1)))" --domain d$1 2>>b$1.log &
    pids[$1]=$!
}
allback bank create --dir b0 --peers $seats >/dev/null || exit 2
for n in 0 1 2; do replica $n; done
export ALLBACK_JOIN=$seats
allback worker --slots 1 -- sh prover >worker.log 2>&1 &
allback submit job count 60 >/dev/null || exit 2
sleep 2
leader=$(allback status --json | jq -er '.banks[0].replicas[] | select(.leads).address[-1:]') || exit 2

[ -n "${CONTROL:-}" ] || touch down
# The leader's process restarts, which should cost a fraction of a second.
kill -KILL ${pids[$leader]}; wait ${pids[$leader]} 2>/dev/null
replica $leader
getent hosts a.bank.test >/dev/null || exit 2 # Every name still resolves.

timeout 60 allback wait job --connect-timeout 60s >wait.log 2>&1 && { grep steps wait.log; exit 0; }
tail -n 3 wait.log worker.log b?.log
allback status 2>&1 | head -5
rm -f down
timeout 60 allback wait job 2>/dev/null | grep -q 'steps *60' || exit 2
shown "no verdict for 60 s while the first of two name servers was down; it came once that was back"
