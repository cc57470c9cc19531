# Many jobs each have under 8 KiB of tasks that wait. None has enough of them to go to disk, so jobs fail for lack of memory.
# With CONTROL=1 ten jobs have the same tasks.
. "$(dirname "$0")/../rig.sh"
jobs=1200
[ "${CONTROL:-}" != 1 ] || jobs=10
cat >"$top/prover" <<END
echo allback 2 root
while read -r _ id _; do
    printf "\$id spawn later : \"%01000d\"\n" \$(seq $((4800 / jobs)))
    echo \$id done
    echo >>"$top/ran"
done
END
touch "$top/ran"
one_bank 1 --copies 1 --frontier-mb 4
for job in $(seq $jobs); do "$ALLBACK" submit "job$job" root >/dev/null || exit 2; done
for _ in $(seq 60); do [ "$(wc -l <"$top/ran")" -ge $jobs ] && break; sleep 1; done
sleep 3
"$ALLBACK" events --json >"$top/events" || exit 2
! grep -m1 'over the limit of' "$top/events"
