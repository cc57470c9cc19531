# The same as its neighbour, on a machine with memory to spare, for a worker that may not lock any.
ENOUGH_MEMORY=1 WRAPPER="prlimit --memlock=0 setpriv --bounding-set -ipc_lock --inh-caps -ipc_lock"
. "$(dirname "$0")/disk_wrong_under_a_huge_table.sh"
