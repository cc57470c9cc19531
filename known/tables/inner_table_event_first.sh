# A borrowed task wraps a saved table in a small one, and drops both. No bank is ever told of the outer one, and
# the borrower may give its id back later than the owner lets go of the inner one.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import time, allback

@allback.task
def drop(cx, left):
    if left:
        cx.spawn(first, left - 1)

@allback.task
def wrap(cx, inner, left):
    outer = cx.put(b"outer", [inner])
    cx.add(f"{inner.id}<{outer.id}", 1)
    cx.spawn(drop.options(key=2 * left), left)

@allback.task
def first(cx, left):
    inner = cx.finish_put(cx.start_put(b"inner"))
    # It can be lent once its copies are on record.
    time.sleep(0.05)
    cx.spawn(wrap.options(key=2 * left + 1), inner, left)
END
export ALLBACK_PYTHON=python
up --banks 1 --workers 3 --slots 4 -- "$ALLBACK" worker --python "$top/work.py"
ends 60 first '[120]' || exit 2
sleep 8
"$ALLBACK" status job >"$top/pairs" && "$ALLBACK" events --json >"$top/events" || exit 2
python - "$top" <<'END'
import json, re, sys
events = map(json.loads, open(f"{sys.argv[1]}/events"))
freed = {it["table"]: it["unix_ms"] for it in events if it["event"] == "table_freed"}
pairs = re.findall(r"(\d+\.\d+)<(\d+\.\d+)", open(f"{sys.argv[1]}/pairs").read())
if not pairs or not all(table in freed for pair in pairs for table in pair):
    sys.exit(2)
early = [freed[outer] - freed[inner] for inner, outer in pairs if freed[outer] > freed[inner]]
print(f"{len(early)} of {len(pairs)} were listed before the table around them, by {early} ms")
sys.exit(bool(early))
END
