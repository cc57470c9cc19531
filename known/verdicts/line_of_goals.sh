# Nothing runs while a result of 1 MB passes up a line of 4,500 goals, each of which copies it.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --replicas 1 --workers 3 --slots 2 -- "$KNOWN"
is_never_idle '{"Ask": {"Carry": 4500}}'
