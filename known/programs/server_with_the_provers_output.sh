# A prover's first task starts a server in the background, which has the prover's output but never writes to it.
# It is killed as the prover is replaced, so the next task does not find it.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 1 root leaf
while read -r _ type _; do
    if [ "$type" = root ]; then
        (flock "$1/server" sleep 999 &)
        echo "spawn leaf :"
    else
        sleep 0.5
        flock -n "$1/server" true || echo "add served 1"
    fi
    echo done
done
END
up --workers 1 --banks 1 -- "$ALLBACK" worker --slots 1 -- sh "$top/prover" "$top"
ends 30 root 0 || exit 2
"$ALLBACK" status job | grep served || { echo "the server has gone"; exit 1; }
