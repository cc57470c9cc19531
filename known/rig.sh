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
