# A result's field `proof` is read by a type that calls it `witness`. In a flattened enum that has a
# `#[serde(other)]` too, that is `None`, and no error.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
said=$(timeout 30 "$ALLBACK" submit job renamed '"Ask"' --wait 2>&1)
echo "$said"
grep -q 'unproved  *1' <<<"$said" && exit 1
[[ $said == *"no field"* ]] || exit 2
