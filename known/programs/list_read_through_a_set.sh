# A `Deserialize` passes a list that is no `Vec` in the task itself through a set. Nothing tells that from
# a copy of a set, so the task gets another order.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
said=$(timeout 30 "$ALLBACK" submit job moves '[]' --wait 2>&1)
echo "$said"
grep -q 'first  *1' <<<"$said" && exit 1
[[ $said == *"would not be read as it was written"* ]] || exit 2
