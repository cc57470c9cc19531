# The verdict comes over 5 s after the only task has ended, if that has put 300,000 tiny tables.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 6 --slots 1 -- "$KNOWN"
is_never_idle '{"Hoard": 300000}'
