# Each run keeps under 512 KiB of children until it ends. If many end together, nothing runs until most replicas have
# those. Here all nodes share one slow link.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root parent leaf
while read -r _ id type task; do
    case \$type in
    root) for n in \$(seq 16); do echo "\$id spawn parent : \$n"; done ;;
    parent) printf "\$id once tag%s leaf : %0400000d\n\$id best none\n" "\$\$" 0 && read -r _ && sleep 3 ;;
    esac
    date +%s%3N >>"$top/times"
    echo \$id done
done
END
ip link set lo mtu 1500 || exit 2
up --banks 1 --workers 1 --slots 16 -- "$ALLBACK" worker -- sh "$top/prover"
tc qdisc add dev lo root tbf rate 12mbit burst 8kb latency 200ms || exit 2
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
idle=$(sort "$top/times" | awk 'NR > 2 && $1 - last > most { most = $1 - last } { last = $1 } END { print most }')
echo "nothing ran for $idle ms"
((idle <= 5000))
