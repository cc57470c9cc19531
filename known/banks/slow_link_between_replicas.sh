# A large task is at its bank before its parent ends, but must then go to a worker, and nothing runs meanwhile.
# Here all nodes share one slow link.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root leaf
while read -r _ id type task; do
    # The answer comes once the line before has been obeyed.
    [ "\$type" = leaf ] || { printf "\$id once tag leaf : %01000000d\n\$id best none\n" 0 && read -r _; }
    date +%s%3N >"$top/\$type"
    echo \$id done
done
END
ip link set lo mtu 1500 || exit 2
up --banks 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"
tc qdisc add dev lo root tbf rate 2mbit burst 8kb latency 200ms || exit 2
ends 100 root null || exit 1
[ -e "$top/leaf" ] || exit 2
idle=$(($(cat "$top/leaf") - $(cat "$top/root"))) late=$(($(date +%s%3N) - $(cat "$top/leaf")))
echo "nothing ran for $idle ms, and the verdict came $late ms after the last task"
((idle <= 5000 && late <= 5000))
