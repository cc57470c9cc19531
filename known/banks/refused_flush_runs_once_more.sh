# A task gives a flush's name to further children after a checkpoint, and is given up for that. But it has named a replacement,
# so it runs once more from the checkpoint. That flush passes for a rerun's, and its children are dropped. So it is after `retry`.
# CONTROL=1 names no replacement.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 first rest leaf
while read -r _ id type _; do
    if [ \$type = first ]; then
        [ "${CONTROL:-}" = 1 ] || echo "\$id on_failure leaf : 0"
        echo "\$id spawn leaf : 0" && echo "\$id flush 0" && read -r _
        echo "\$id checkpoint rest : 0" && read -r _
    fi
    if [ \$type = leaf ]; then
        echo "\$id add leaves 1"
    else
        echo "\$id spawn leaf : 0" && echo "\$id flush 0" && read -r _
    fi
    echo \$id done
done
END
one_bank 2 --copies 1
until_status .banks
said=$(timeout 60 "$ALLBACK" submit job first 0 --wait --json | tail -1)
echo "$said" | jq -c '{verdict, counters}'
jq -e .verdict <<<"$said" >/dev/null || exit 2
! jq -e '.verdict == "done" and .counters.leaves == 1' <<<"$said" >/dev/null
