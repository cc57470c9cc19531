# Bank 1 is retired, and has a job's scope. It waits for the last word of bank 2, which has no part in the job,
# and whose syncs take 2 s. The first try is called off after 4 s, but the next has more patience.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root step after
while read -r _ id type _; do
    date +%s%3N >>"$top/times"
    case \$type in
    root) printf "\$id scope after : 0\n\$id spawn step : 0\n\$id end\n" ;;
    step) sleep 0.1 && [ ! -e "$top/enough" ] && echo "\$id spawn step : 0" ;;
    esac
    echo \$id done
done
END
for bank in 0 1 2; do slow_bank $bank 1; done
worker() { "$ALLBACK" worker --bank "$1" --dir "$top/w$1" -- sh "$top/prover" >/dev/null 2>&1 & pids="$pids $!"; }
worker 1 && first=$!
until_status '(.banks | length) == 3 and all(.banks[]; .trades) and (.banks[1].workers | length) == 1'
"$ALLBACK" submit job root >/dev/null && sleep 1 || exit 2
worker 0 && until_status '(.banks[0].workers | length) == 1' && kill "$first"
echo 2000 >"$top/slow-20"
timeout 30 "$ALLBACK" retire 1 >/dev/null 2>&1 &
pids="$pids $!"
sleep 15 && touch "$top/enough"
"$ALLBACK" wait job --timeout 40s >/dev/null
date +%s%3N >>"$top/times" && rm "$top/slow-20"
idle=$(awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most }' "$top/times")
echo "nothing ran for $idle ms"
((idle <= 5000))
