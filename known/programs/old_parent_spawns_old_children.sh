# A parent's version does not include its children's, so a worker that has old children may run it.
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
def leaf(cx): return $v
@allback.task(version=1)
def parent(cx): cx.spawn(leaf)
END
done
python -m allback worker --python v1.py &>/dev/null &
pids="$pids $!"
said=$(python -c 'import allback, v2; print(*allback.Client(ship=False).run(v2.parent).results)') || exit 2
echo "a job of version 2 ran a leaf of version $said"
[ "$said" != 1 ]
