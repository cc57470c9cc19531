# A prover says `begin`, and so vouches for what follows. But a child that an earlier task has left says `done`, and
# the job is done without this task's count.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 1 root leaf
while read -r _ type _; do
    echo begin
    if [ "$type" = root ]; then
        (until [ -e "$1/began" ]; do sleep 0.05; done; echo done) &
        echo "spawn leaf :"
    else
        touch "$1/began"
        sleep 3
        echo "add leaves 1"
    fi
    echo done
done
END
up --banks 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover" "$top"
ends 30 root 0 || exit 2
said=$("$ALLBACK" status job) && grep ': done' <<<"$said" || exit 2
grep -q 'leaves  *1' <<<"$said"
