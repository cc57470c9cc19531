# Nothing runs for minutes in a random AND/OR graph of 500,000 goals with cycles and priorities.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --replicas 1 --workers 1 --slots 2 -- "$KNOWN"
is_never_idle '{"Ask": {"Ring": {"at": 0, "goals": 500000, "priority": 0}}}'
