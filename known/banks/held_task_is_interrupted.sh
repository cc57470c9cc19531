# A Rust task is held for memory by a signal (allback/src/worker/memory/brake.rs). `SA_RESTART` covers neither `poll` nor a socket with a timeout.
# CONTROL=1 gives the worker enough memory.
. "$(dirname "$0")/../rig.sh"
export TMPDIR=$top ALLBACK_TASK_MEMORY=$((300 + 1000 * ${CONTROL:-0}))MiB
up --banks 1 --replicas 1 --workers 1 --slots 4 -- "$KNOWN"
ends 90 odd '"Crowd"' || exit 2
[ ! -e "$top/interrupted" ] || { echo "a read gave EINTR" && exit 1; }
