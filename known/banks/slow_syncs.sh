# A finish counts only once most replicas have it on disk, and a write has two syncs. Here each takes 3 s.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root
while read -r _ id _; do
    sleep 1
    for n in 0 1 2 3 4; do echo 3000 >"$top/slow-0\$n"; done
    echo \$id done
done
END
slow_bank 0 5
"$ALLBACK" worker --dir "$top/w" -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
until_status '(.banks[0].workers | length) == 1 and all(.banks[0].replicas[]; .healthy)'
ends 6 root null
late=$?
rm "$top"/slow-0?
exit $late
