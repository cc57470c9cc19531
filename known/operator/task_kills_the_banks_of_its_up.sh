# All nodes of an `up` share one process group. So a Rust task that ends a subprocess with `killpg` kills the banks too,
# and does so again at each retry. A prover stands in for that task, and signals its worker's group.
# With CONTROL=1 it signals only its worker.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 kill
while read -r _ id _; do
    if mv "$top/target" "$top/used"; then kill -KILL -- "\$(cat "$top/used")"; fi
    echo \$id done
done
END
up --banks 1 --replicas 1 --workers 1 -- "$ALLBACK" worker -- bash "$top/prover"
pid() { jq -er "first(.processes[] | select(.role == \"$1\").pid)" "$top/cluster/cluster.json"; }
group() { ps -o pgid= "$1" | tr -d ' '; }
bank=$(pid bank) && target=$(pid worker) && group=$(group "$target") || exit 2
[ "$group" -gt 1 ] && [ "$group" != "$(group $$)" ] || exit 2
[ "${CONTROL:-}" = 1 ] || target=-$group
echo "$target" >"$top/target"
ends 60 kill 0 || exit 2
kill -0 "$bank" 2>/dev/null || { echo "the task has killed the bank's replica"; exit 1; }
