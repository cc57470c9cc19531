# Nothing runs while the 15 million members of one scope go to the bank.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --slots 2 -- "$KNOWN"
is_never_idle '{"Scope": {"members": 15000000, "bytes": 0}}'
