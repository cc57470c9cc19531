# A struct with `#[serde(tag)]` writes a tag that it never reads. So a result is refused by the very type that has emitted it.
. "$(dirname "$0")/../rig.sh"
up --workers 1 --banks 1 -- "$KNOWN"
said=$(timeout 30 "$ALLBACK" submit job tagged '"Ask"' --wait 2>&1) && exit 0
grep "no field.*kind" <<<"$said" && exit 1
exit 2
