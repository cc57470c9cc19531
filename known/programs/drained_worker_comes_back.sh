#!/usr/bin/env bash
# A drained worker that cannot hand its tables over in time exits with 1, so its supervisor starts it again.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 make idle
while read -r _ id type _; do
    [ "$type" = idle ] || { printf '%s put 1\nx' "$id" && read -r _ table && echo "$id emit tables=$table : 0"; }
    echo "$id done"
done
END
export ALLBACK_DRAIN_TIMEOUT=1s ALLBACK_HOST_LABEL=only
up --workers 1 --banks 1 -- "$ALLBACK" worker -- sh "$top/prover"
"$ALLBACK" submit table make --wait >/dev/null || exit 2
"$ALLBACK" drain only --wait --timeout 20s 2>/dev/null && exit 2
ends 10 idle 0 || exit 0
echo "the drained host has run a task"
exit 1
