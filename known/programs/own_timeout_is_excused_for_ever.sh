# `timeout -s KILL` kills its whole group, itself too. Nothing tells that from a SIGKILL from outside, which must blame nobody.
# CONTROL=1 starts it from a script.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 work
while read -r _ n _; do sleep 3; echo "$n done"; done
END
script=()
[ "${CONTROL-}" != 1 ] || script=(sh -c '"$@"; exit' -)
up --banks 1 --replicas 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- "${script[@]}" timeout -s KILL 1 sh "$top/prover"
ends 120 work 0
