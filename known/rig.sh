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
# Starts a bank of one replica, whose process is `$bank`, and a worker that runs `$top/prover`.
one_bank() { # SLOTS FLAGS-OF-THE-BANK...
    export ALLBACK_JOIN=127.0.0.1:7400
    "$ALLBACK" bank create --bank 0 --dir "$top/b" --peers $ALLBACK_JOIN >/dev/null || exit 2
    "$ALLBACK" bank --bank 0 --dir "$top/b" --listen $ALLBACK_JOIN "${@:2}" 2>/dev/null &
    bank=$!
    "$ALLBACK" worker --dir "$top/w" --slots "$1" -- sh "$top/prover" >/dev/null 2>&1 &
    pids="$pids $bank $!"
}
# Starts two banks, and a worker of the second that runs `$top/prover`. The way to the first carries only so much.
narrow_link() { # RATE
    export ALLBACK_JOIN=127.0.0.1:7400 ALLBACK_ONE_HOME=true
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
# Starts a bank whose replica `n` listens at port 74$1n. While `$top/slow-$1n` exists, its syncs take as many milliseconds as that says.
slow_bank() { # BANK SEATS
    cc -shared -fPIC -o "$top/sync-$1.so" -xc - <<'END' || exit 2
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    FILE *file;
    for (int waited = 0, ms = 1; waited < ms && (file = fopen(getenv("SLOW"), "re")); waited += 20) {
        if (fscanf(file, "%d", &ms) != 1) ms = 0;
        fclose(file);
        usleep(20000);
    }
    return syscall(SYS_fdatasync, fd);
}
END
    local n peers=$(seq -s , -f "127.0.0.1:74$1%g" 0 $(($2 - 1)))
    [ "$1" != 0 ] || export ALLBACK_JOIN=$peers
    "$ALLBACK" bank create --bank "$1" --dir "$top/b${1}0" --peers "$peers" >/dev/null || exit 2
    for n in $(seq 0 $(($2 - 1))); do slow_replica "$1" "$n"; done
}
slow_replica() { # BANK N
    LD_PRELOAD=$top/sync-$1.so SLOW=$top/slow-$1$2 "$ALLBACK" bank --bank "$1" --dir "$top/b$1$2" \
        --listen "127.0.0.1:74$1$2" --domain "d$2" 2>/dev/null &
    pids="$pids $!" replicas[$1$2]=$!
}
declare -A replicas
# Waits until `status` says so.
until_status() { # FILTER
    for _ in $(seq 100); do "$ALLBACK" status --json 2>/dev/null | jq -e "$1" >/dev/null && return; sleep 0.2; done
    exit 2
}
