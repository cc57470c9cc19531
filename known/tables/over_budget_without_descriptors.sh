# A task maps more tables than its worker may open files. Those that get none stay in memory, beyond the budget.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import allback

@allback.task
def hold(cx):
    views = [cx.map(cx.finish_put(cx.start_put(bytes(300_000)))) for _ in range(300)]
    cx.add("mapped", len(views))
END
export ALLBACK_PYTHON=python
up --banks 1 --replicas 1 --workers 1 -- prlimit --nofile=200 "$ALLBACK" worker --python "$top/work.py" --memory-budget 10MB
ends 100 hold '[]' || exit 2
sleep 3
peak=$("$ALLBACK" status --json | jq -e '[.. | .peak_memory_bytes? // empty] | max') || exit 2
echo "$peak bytes in memory"
[ "$peak" -le 20000000 ]
