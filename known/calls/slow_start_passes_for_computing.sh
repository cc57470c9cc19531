# The start of a prover counts as computing (allback/src/worker/sampler.rs). Here each task ends its prover, whose start
# takes 2 s, and `explain` says nothing of that.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
sleep 2
echo allback 2 step
read -r _ n _ _ _ is_first
[ "$is_first" != true ] || for _ in $(seq 100); do echo "$n spawn step : false"; done
echo "$n done"
END
one_bank 2
until_status '.banks[0].workers | length == 1'
"$ALLBACK" submit job step true >/dev/null || exit 2
sleep 15
"$ALLBACK" status job --json | jq -e '.slots.now.computing < 1' >/dev/null || { "$ALLBACK" explain job | head -1; exit 1; }
