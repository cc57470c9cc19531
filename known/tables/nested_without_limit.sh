# One task puts more references inside tables than all clients together may, in 170 empty tables that take
# no room on the disks. Nothing refuses it, so a longer loop would use up its bank's memory.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import allback

@allback.task
def nest(cx):
    inner = [cx.put(b"")] * 100_000
    tables = [cx.put(b"", inner) for _ in range(170)]
    cx.add("references", len(tables) * len(inner))
END
export ALLBACK_PYTHON=python
up --banks 1 --replicas 1 --workers 1 -- "$ALLBACK" worker --python "$top/work.py"
ends 200 nest '[]' || exit 2
said=$("$ALLBACK" status job)
grep -q "over the limit" <<<"$said" && exit 0
grep references <<<"$said" || exit 2
exit 1
