# A sound task is refused, since its text comes back in another order, and in the same one at each reading.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
"$ALLBACK" submit job clause '""' >/dev/null || exit 2
said=$("$ALLBACK" wait job --timeout 30s 2>&1) && exit 0
echo "$said"
[[ $said == *"would not be read as it was written"* ]] && exit 1
exit 2
