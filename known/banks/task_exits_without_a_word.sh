# A Rust task calls C's `_exit`. Its worker cannot report that, and a bank cannot tell it from a SIGKILL, which must blame nobody.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --replicas 1 --workers 2 -- "$KNOWN"
ends 60 odd '"Exit"'
