# All disks are slow when the leader dies, and then all recover but that of the first candidate. That is in the middle
# of their third write, so the others still go by their slow pace. A job takes no time if all recover (STAYS=0).
. "$(dirname "$0")/../rig.sh"
printf 'echo allback 2 root\nwhile read -r _ id _; do echo $id done; done\n' >"$top/prover"
slow_bank 0 5
"$ALLBACK" worker --dir "$top/w" -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
until_status '(.banks[0].workers | length) == 1 and all(.banks[0].replicas[]; .healthy)'
leader=$("$ALLBACK" status --json | jq -r '.banks[0].leader[-1:]') || exit 2
for n in 0 1 2 3 4; do echo 3000 >"$top/slow-0$n"; done
"$ALLBACK" submit load root >/dev/null 2>&1 &
pids="$pids $!"
sleep 14 && kill -KILL "${replicas[0$leader]}" && sleep 2
for n in 0 1 2 3 4; do ((n == (leader == 0) && ${STAYS:-1})) || rm "$top/slow-0$n"; done
began=$(date +%s%3N)
"$ALLBACK" submit job root --wait --connect-timeout 60s >/dev/null 2>&1 || exit 2
late=$(($(date +%s%3N) - began))
rm -f "$top"/slow-0?
echo "a job took $late ms"
((late <= 5000))
