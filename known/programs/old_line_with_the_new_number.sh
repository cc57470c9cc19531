# A prover's timer for its first task goes off during the second, and says `done` with the current number. No worker could tell.
# CONTROL=1 has the timer keep its own task's number.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 first second
read -r _ id _ && echo \$id >"$top/current"
(sleep 2; [ "${CONTROL:-}" = 1 ] || read -r id <"$top/current"; echo \$id done) &
echo "\$id spawn second : 0" && echo \$id done
read -r _ id _ && echo \$id >"$top/current"
sleep 4 && echo "\$id add proved 1" && echo \$id done && read -r _
END
one_bank 1 --copies 1
ends 30 first 0 || exit 2
"$ALLBACK" status job --json | jq -e '.counters.proved == 1' >/dev/null || { echo "done, without the proof" && exit 1; }
