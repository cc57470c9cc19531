# One task lies among 40,000 of another type in the queue of a bank whose only worker runs both. The idle worker of another bank,
# which runs only the first type, never gets it. CONTROL=1 has 40 of the others.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 "$@"
while read -r _ n type _ _ half; do
    case $type in
    fan) for i in $(seq $((2 * half))); do echo "$n spawn nap : 0"; [ $i != $half ] || echo "$n spawn rare : 0"; done ;;
    nap) touch "$TOP/naps"; sleep 600 ;;
    rare) touch "$TOP/ran" ;;
    esac
    echo "$n done"
done
END
export ALLBACK_JOIN=127.0.0.1:7400 TOP=$top
for bank in 0 1; do
    "$ALLBACK" bank create --bank $bank --dir "$top/b$bank" --peers 127.0.0.1:740$bank >/dev/null || exit 2
    "$ALLBACK" bank --bank $bank --dir "$top/b$bank" --listen 127.0.0.1:740$bank 2>/dev/null &
    pids="$pids $!"
done
worker() { "$ALLBACK" worker --bank "$1" --slots 1 -- sh "$top/prover" "${@:2}" >/dev/null 2>&1 & workers="${workers-} $!"; }
appears() { for _ in $(seq $((10 * $1))); do [ -e "$top/$2" ] && return; sleep 0.1; done; false; }
trap 'kill -9 $workers $pids 2>/dev/null; wait 2>/dev/null; rm -rf "$top"' EXIT
worker 0 fan nap rare
"$ALLBACK" submit job fan $([ "${CONTROL-}" = 1 ] && echo 20 || echo 20000) >/dev/null || exit 2
appears 60 naps && [ ! -e "$top/ran" ] || exit 2
worker 1 rare
appears 15 ran || { echo "the task has not run 15 s after a worker came for it"; exit 1; }
