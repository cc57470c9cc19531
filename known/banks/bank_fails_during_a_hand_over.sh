# A bank that falls silent just as another begins to hand over keeps that one's scopes open, though it has no part in their job.
. "$(dirname "$0")/../rig.sh"
cat >"$top/tasks.py" <<'P'
import allback, time
@allback.task
def step(cx, left):
    time.sleep(0.1)
    if left: cx.spawn(step, left - 1)
@allback.task
def after(cx): pass
@allback.task
def root(cx):
    with cx.scope(after): cx.spawn(step, 60)
P
export ALLBACK_JOIN=127.0.0.1:7400 ALLBACK_PYTHON=python
start() { "$ALLBACK" "$@" >/dev/null 2>&1 & pids="$pids $!"; }
worker() { start worker --bank "$1" --dir "$top/w$1" --domain "$1" --python "$top/tasks.py"; }
for bank in 0 1 2; do
    "$ALLBACK" bank create --bank $bank --dir "$top/b$bank" --peers 127.0.0.1:740$bank >/dev/null || exit 2
    start bank --bank $bank --dir "$top/b$bank" --listen 127.0.0.1:740$bank
done
silent=$!
worker 1
opener=$!
sleep 3
"$ALLBACK" submit job root '[]' >/dev/null || exit 2
sleep 1
# The scope stays at bank 1, and its task goes on at bank 0.
worker 0
kill $opener && wait $opener
kill -STOP $silent
timeout 3 "$ALLBACK" retire 1 >/dev/null 2>&1
"$ALLBACK" wait job --timeout 15s >/dev/null 2>&1
code=$?
kill -CONT $silent
[ $code = 5 ] || exit 0
echo "no verdict while bank 2 is silent"
exit 1
