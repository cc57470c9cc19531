# A hand-written `Deserialize` turns a list round. Nothing tells that from a hash set, so the task gets another value.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
said=$(timeout 30 "$ALLBACK" submit job moves '[]' --wait 2>&1)
echo "$said"
grep -q 'first  *2' <<<"$said" && exit 1
[[ $said == *"would not be read as it was written"* ]] || exit 2
