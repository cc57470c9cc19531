# Any bytes that arrive renew a lease. A worker that is paused in the middle of a commit still has some
# in its kernel, and on a slow link they put off its fence.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root leaf
while read -r _; do
    printf 'once tag leaf : %01000000d\ndone\n' 0
    touch "$top/ran"
done
END
ip link set lo mtu 1500 || exit 2
up --banks 1 --replicas 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"
worker=$("$ALLBACK" status --json | jq '.banks[0].workers[0].pid') || exit 2
"$ALLBACK" events --follow --json >"$top/events" &
pids="$pids $!"
tc qdisc add dev lo root tbf rate 256kbit burst 8kb latency 200ms || exit 2
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 100); do [ -e "$top/ran" ] && break; sleep 0.1; done
sleep 3 && [ -e "$top/ran" ] && ! grep -q fenced "$top/events" && kill -STOP "$worker" || exit 2
began=$(date +%s%3N)
for _ in $(seq 300); do grep -q fenced "$top/events" && break; sleep 0.1; done
kill -KILL "$worker"
fenced=$(grep -m 1 fenced "$top/events" | jq .unix_ms) && [ -n "$fenced" ] || exit 2
echo "it was fenced after $((fenced - began)) ms"
((fenced - began <= 5000))
