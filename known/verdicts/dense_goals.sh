# A leader serves nobody for over 200 ms in a graph of 100,000 goals that each wait for 150.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --slots 2 -- "$KNOWN"
ends 120 late '{"Ask": {"Dense": {"at": 0, "goals": 100000}}}'
stall=$("$ALLBACK" status --json | jq '.banks[0].longest_stall.cpu_ms') || exit 2
echo "the leader computed for $stall ms without serving"
((stall <= 200))
