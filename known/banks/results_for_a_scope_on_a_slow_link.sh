# A run's results for a scope go to that scope's bank only after the run. Here four emit 4 MB each and cancel it, all at once.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 \${1:-member}
m="spawn member : 0"
while read -r _ id type _; do
    case \$type in
    root) printf "\$id %s\n" "scope then : 0" "spawn witness : 0" "\$m" "\$m" "\$m" "\$m" end ;;
    member)
        echo >>"$top/began"
        until [ \$(wc -l <"$top/began") -ge 4 ]; do sleep 0.1; done
        printf "\$id emit : \"%01000000d\"\n" 1 2 3 4
        echo \$id cancel
        ;;
    esac
    date +%s%3N >>"$top/ran"
    echo \$id done
done
END
narrow_link 16mbit
"$ALLBACK" worker --bank 0 --slots 4 -- sh "$top/prover" "root witness then" >/dev/null 2>&1 &
pids="$pids $!"
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
idle=$(sort -n "$top/ran" | awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most }')
echo "no task ran for $idle ms"
((idle <= 5000))
