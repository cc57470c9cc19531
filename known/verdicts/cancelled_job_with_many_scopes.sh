# A job with 2.5 million open scopes is cancelled, and nothing runs while they are dropped one by one. It needs a busy machine to take 5 s.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --slots 1 -- "$KNOWN"
"$ALLBACK" submit job frontier '{"Grow": 2500000}' >/dev/null || exit 2
until "$ALLBACK" status job --json 2>/dev/null | jq -e '.counters.grown' >/dev/null; do
    "$ALLBACK" wait job --timeout 1s >/dev/null 2>&1
    [ $? = 5 ] || exit 2
done
began=$(date +%s%3N)
"$ALLBACK" cancel job >/dev/null || exit 2
"$ALLBACK" wait job --timeout 60s >/dev/null 2>&1
idle=$(($(date +%s%3N) - began))
"$ALLBACK" status job | grep -q cancelled || exit 2
echo "no verdict for $idle ms"
((idle <= 5000))
