# Under `serde(tag)`, each field that a type reads and does not write is tried by a reading of its own. A result with
# 10,000 of them uses up the tries, and is refused though it is sound. One with 100 is read (CONTROL=1).
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 --replicas 1 -- "$KNOWN"
said=$(timeout 60 "$ALLBACK" submit job unwritten "{\"Open\": $((${CONTROL:-0} ? 100 : 10000))}" --wait 2>&1) && exit 0
grep -m 1 'or does not write it' <<<"$said" && exit 1
echo "$said"
exit 2
