# Sourced by the shell scripts: a temporary folder, and a cluster in it that ends with the script.
set -u
unset ALLBACK_JOIN ALLBACK_CREDENTIALS
umask 022
top=$(mktemp -d) && chmod 755 "$top"
pids=
trap 'kill $pids 2>/dev/null; wait 2>/dev/null; rm -rf "$top"' EXIT
up() {
    "$ALLBACK" up --dir "$top/cluster" "$@" >"$top/up.log" 2>&1 &
    up=$! pids="$pids $!"
    for _ in $(seq 600); do [ -e "$top/cluster/cluster.json" ] && break; sleep 0.1; done
    . "$top/cluster/env" || exit 2
}
# Submits a task of `allback-known`, and fails unless its job has a verdict within so many seconds.
ends() { # SECONDS TYPE TASK
    "$ALLBACK" submit job "$2" "$3" >/dev/null || exit 2
    "$ALLBACK" wait job --timeout "$1s" >/dev/null 2>&1
    [ $? != 5 ] || { echo "no verdict after $1 s"; return 1; }
}
# Starts two banks, and a worker of the second that runs `$top/prover`. The way to the first carries only so much.
narrow_link() { # RATE
    export ALLBACK_JOIN=127.0.0.1:7400
    for bank in 0 1; do
        "$ALLBACK" bank create --bank $bank --dir "$top/b$bank" --peers 127.0.0.1:740$bank >/dev/null || exit 2
        "$ALLBACK" bank --bank $bank --dir "$top/b$bank" --listen 127.0.0.1:740$bank 2>/dev/null &
        pids="$pids $!"
    done
    "$ALLBACK" worker --bank 1 --dir "$top/w" --slots 4 -- sh "$top/prover" >/dev/null 2>&1 &
    pids="$pids $!"
    ip link set lo mtu 1500 &&
        tc qdisc add dev lo root handle 1: htb &&
        tc class add dev lo parent 1: classid 1:1 htb rate "$1" quantum 1500 &&
        tc qdisc add dev lo parent 1:1 pfifo limit 50 &&
        tc filter add dev lo parent 1: u32 match ip dport 7400 0xffff flowid 1:1 || exit 2
}
