# A task is accepted only once most replicas have it, and no result counts before that. So a large
# one holds up the verdict for as long as its bytes take, on a slow link as on a slow disk.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root leaf
while read -r _ type _; do
    [ "\$type" = leaf ] || printf 'once tag leaf : %01000000d\n' 0
    echo done
done
END
ip link set lo mtu 1500 || exit 2
up --banks 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"
tc qdisc add dev lo root tbf rate 2mbit burst 8kb latency 200ms || exit 2
ends 8 root null
