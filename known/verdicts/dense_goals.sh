# Nothing runs while a ring of 115,000 goals that each wait for 150 is found and told. It needs a busy machine to take 5 s.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --slots 2 -- "$KNOWN"
is_never_idle '{"Ask": {"Dense": {"at": 0, "goals": 115000}}}'
