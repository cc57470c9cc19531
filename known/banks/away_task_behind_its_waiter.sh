# A task that is placed `Away` never goes to its parent's worker, though that is idle and the only other slot waits for this very task.
# CONTROL=1 gives each worker two slots.
. "$(dirname "$0")/../rig.sh"
TMPDIR=$top up --banks 1 --replicas 1 --workers 2 --slots $((1 + ${CONTROL:-0})) -- "$KNOWN"
until_status '.banks[0].workers | length == 2'
ends 20 odd '"Parent"'
