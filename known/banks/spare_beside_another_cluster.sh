# A spare knows no cluster, so it takes the word of any first bank in its `--join` that its own bank was retired.
. "$(dirname "$0")/../rig.sh"
start() { # BANK PORT [FLAGS]
    "$ALLBACK" bank --bank "$1" --dir "$top/$2" --listen "127.0.0.1:$2" "${@:3}" >/dev/null 2>&1 &
    pids="$pids $!"
}
for first in 7400 7500; do
    export ALLBACK_JOIN=127.0.0.1:$first
    for bank in 0 1; do
        port=$((first + bank))
        "$ALLBACK" bank create --bank $bank --dir "$top/$port" --peers 127.0.0.1:$port >/dev/null || exit 2
        start $bank $port
    done
done
for _ in $(seq 100); do "$ALLBACK" retire 1 >/dev/null 2>&1 && break; sleep 0.2; done
# Its own first bank has moved away from the address that it knows, and the other cluster's has taken that.
start 1 7402 --peers 127.0.0.1:7401
spare=$!
for _ in $(seq 150); do
    kill -0 $spare 2>/dev/null || { wait $spare; [ $? = 7 ] || exit 2; echo "the spare of a healthy bank has exited"; exit 1; }
    sleep 0.1
done
