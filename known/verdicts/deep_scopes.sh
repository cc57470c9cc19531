# Scopes that nest 50,000 deep over two banks are lifted one level a hop at their first wait, while nothing runs.
. "$(dirname "$0")/../rig.sh"
up --banks 2 --replicas 1 --workers 2 --slots 2 -- "$KNOWN"
is_never_idle '{"Nest": 50000}'
