# An object's clean-up task has the version that made it, and waits once only newer workers are left.
. "$(dirname "$0")/../rig.sh"
cd "$top" || exit 2
export ALLBACK_JOIN=127.0.0.1:28400
"$ALLBACK" bank create --dir bank --peers $ALLBACK_JOIN &>/dev/null
"$ALLBACK" bank --dir bank --listen $ALLBACK_JOIN --copies 1 &>/dev/null &
pids=$!
for v in 1 2; do
    cat >v$v.py <<END
import allback
@allback.task(version=$v)
def clean(cx, path): open(path, "w").close()
@allback.task(version=$v)
def make(cx): return cx.put_object("somewhere", clean, "$top/cleaned")
END
done
"$ALLBACK" worker --dir tables --tables-only &>/dev/null &
pids="$pids $!"
python -m allback worker --python v1.py &>/dev/null &
old=$!
timeout 60 "$ALLBACK" submit job make '[]' --wait &>/dev/null || exit 2
kill $old && wait $old
python -m allback worker --python v2.py &>/dev/null &
pids="$pids $!"
timeout 60 "$ALLBACK" submit other make '[]' --wait &>/dev/null && "$ALLBACK" delete job >/dev/null || exit 2
sleep 5
[ -e cleaned ] || { "$ALLBACK" status | grep 'type `clean`' || exit 2; exit 1; }
