# Nothing runs while answers pass up through 115,000 goals that each wait for 130, in no ring. It needs a busy machine to take 5 s.
. "$(dirname "$0")/../rig.sh"
export TMPDIR=$top
up --banks 1 --workers 3 --slots 2 -- "$KNOWN"
{ until "$ALLBACK" status job --json 2>/dev/null | jq -e '.tally.finished > 115000' >/dev/null; do sleep 0.5; done; touch "$top/go"; } &
pids="$pids $!"
ends 200 late '{"Ask": {"Dense": {"at": 0, "goals": 115000}}}' || exit 2
idle=$("$ALLBACK" status job --json | jq '.counters | 4e12 - .after - .before') || exit 2
echo "nothing ran for $idle ms"
((idle <= 5000))
