# The verdict of a cancelled job comes over 5 s late (P5) if one worker has tasks with millions of references to tables.
# It gives such tasks up in commits of 100,000 references, one after another, and the job's credit comes back only with the last.
# To save a million tables takes minutes. So here the tasks all refer to the same ones.
TABLES=10000 TASKS=${TASKS:-5000}
. "$(dirname "$0")/../rig.sh"
cat > "$top/prover.sh" <<END
echo allback 1 fan hold
while read -r _ type tables _ n; do
    all=\$(seq -s, 0 $((TABLES - 1)))
    if [ "\$type" = hold ]; then
        sleep 1000
    elif [ "\$tables" = 0 ]; then
        for _ in \$(seq $TABLES); do printf 'put 1\nx'; read -r _; done
        echo "spawn fan tables=\$all key=0 : \$n"
    else
        for _ in \$(seq "\$n"); do echo "spawn hold tables=\$all key=0 : 0"; done
    fi
    echo done
done
END
up --workers 1 --slots 2 -- "$ALLBACK" worker -- sh "$top/prover.sh"
"$ALLBACK" submit job fan $TASKS > /dev/null || exit 2
has_fanned() { "$ALLBACK" status job --json | jq -e '.tally.finished >= 2' > /dev/null; }
for _ in $(seq 150); do has_fanned && break; sleep 1; done
has_fanned || exit 2
sleep 15 # For the tasks to reach the worker.
began=$(date +%s%3N)
"$ALLBACK" cancel job > /dev/null || exit 2
"$ALLBACK" wait job --timeout 100s > /dev/null
late=$(($(date +%s%3N) - began))
echo "the verdict came $late ms after the cancel; fences: $("$ALLBACK" status --json | jq '[.banks[].totals.fenced] | add')"
((late <= 5000))
