# A `--join` file is read only up to 64 KiB, and nothing says so. Here an address is cut in two. CONTROL=1 has half as many comments.
. "$(dirname "$0")/../rig.sh"
echo 'echo allback 2 none; cat >/dev/null' >"$top/prover"
one_bank 1
until_status .banks
lines=32766
[ "${CONTROL:-}" != 1 ] || lines=16383
{ yes '#' | head -$lines; echo "$ALLBACK_JOIN"; } >"$top/banks"
said=$("$ALLBACK" status --join "@$top/banks" 2>&1) && exit 0
echo "$said"
grep -qF '"127."' <<<"$said" || exit 2
exit 1
