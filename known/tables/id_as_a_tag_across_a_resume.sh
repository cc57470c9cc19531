# A prover tags unique tasks with their tables' ids. After a resume, other tables get those ids, and their tasks are dropped.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 step leaf
while read -r _ id type _ _ n; do
    if [ \$type = leaf ]; then
        echo \$id add leaves 1
    elif [ \$n = 20 ] && [ ! -e $top/gate ]; then
        sleep 0.05; echo \$id spawn step : \$n
    elif [ \$n -lt 40 ]; then
        printf '%s put 2\n%02d' \$id \$n; read -r _ table
        echo \$id about \$table; read -r _ tag _
        echo \$id once \$tag leaf tables=\$table : \$n
        echo \$id spawn step : \$((n + 1))
    fi
    echo \$id done
done
END
start() { up --banks 1 --replicas 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"; }
start
"$ALLBACK" submit job step 0 >/dev/null || exit 2
until_status '.jobs[0].counters.leaves == 20'
"$ALLBACK" suspend job --to "$top/copy" >/dev/null || exit 2
kill $up && wait $up
unset ALLBACK_JOIN ALLBACK_CREDENTIALS
rm -r "$top/cluster" && touch "$top/gate"
start
status=$("$ALLBACK" resume "$top/copy" --wait --json) || exit 2
leaves=$(jq .counters.leaves <<<"$status")
echo "the job is done with $leaves of 40 leaves"
[ "$leaves" = 40 ]
