# Where workers differ, each type has a queue of its own, and a queue with little of a job stays in memory.
# So a frontier of 400 types fails its job, though it would fit on disk. One of 4 types (TYPES=4) goes there.
. "$(dirname "$0")/../rig.sh"
types=${TYPES:-400}
cat >"$top/prover" <<END
echo allback 2 more
while read -r _ id _ _ _ n; do
    seq 4000 | awk -v id=\$id '{ printf id " spawn t%d : %0200d\n", \$1 % $types, \$1 }'
    [ \$n = 0 ] || echo "\$id spawn more : \$((n - 1))"
    echo \$id done
done
END
one_bank 1 --frontier-mb 32
"$ALLBACK" worker --slots 1 -- sh -c "echo allback 2 $(seq -s ' ' -f t%g 0 $((types - 1))); sleep 99" >/dev/null 2>&1 &
pids="$pids $!"
until_status '.banks[0].workers | length == 2'
"$ALLBACK" submit job more 60 >/dev/null || exit 2
until_status '.banks[0].tasks_surplus > 220000 or .jobs[0].verdict == "failed"'
! "$ALLBACK" status job | grep 'over the limit'
