# `events --follow` is paused while 30,000 tables are freed. A bank keeps 20,000 events, so it misses some, and says so.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 make
while read -r _ id _; do
    for n in $(seq 0 29999); do printf "$id put 1\nx" && read -r _ && echo "$id emit tables=$n : 0"; done
    echo $id done
done
END
one_bank 1 --copies 1
until_status '.banks[0].workers | length == 1'
"$ALLBACK" events --follow --json >"$top/events" 2>"$top/warnings" &
follower=$! pids="$pids $!"
ends 200 make 0 || exit 2
"$ALLBACK" status job | grep -q done || exit 2
sleep 1
kill -STOP $follower
"$ALLBACK" delete job >/dev/null || exit 2
until_status '.banks[0].tables_live == 0'
kill -CONT $follower
sleep 10
[ "$(grep -c freed "$top/events")" -lt 30000 ] || exit 0
grep "events are missing" "$top/warnings" && exit 1
exit 2
