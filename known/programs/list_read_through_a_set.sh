# A `Deserialize` passes a list in a boxed struct through a set. That is not told from
# a copy of a set, so the task gets another order.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
said=$(timeout 30 "$ALLBACK" submit job moves '[]' --wait 2>&1)
echo "$said"
grep -q 'first  *1' <<<"$said" && exit 1
[[ $said == *"would not be read as it was written"* ]] || exit 2
