# A task emits 1 MB and cancels its scope while that scope's home stands still. Four goals of 1 MB that it waits for finish afterwards, and fail the job.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 \$@
while read -r _ id type _; do
    case \$type in
    root) printf "\$id scope then : 0\n\$id spawn decide : 0\n%s\n\$id end\n" "\$(seq -f "\$id wait %g goal : 0" 4)" ;;
    decide | goal)
        echo >>"$top/began"
        until [ -e "$top/go-\$type" ]; do sleep 0.2; done
        printf "\$id emit : \"%01000000d\"\n" 0
        [ \$type = goal ] || printf "\$id cancel\n\$id add decided 1\n"
        ;;
    esac
    echo \$id done
done
END
touch "$top/began"
export ALLBACK_JOIN=127.0.0.1:7400
types=("decide goal then" root)
for n in 0 1; do
    "$ALLBACK" bank create --bank $n --dir "$top/b$n" --peers 127.0.0.1:740$n >/dev/null || exit 2
    "$ALLBACK" bank --bank $n --dir "$top/b$n" --listen 127.0.0.1:740$n 2>/dev/null &
    home=$!
    "$ALLBACK" worker --bank $n --dir "$top/w$n" --slots 6 -- sh "$top/prover" "${types[n]}" >/dev/null 2>&1 &
    pids="$pids $home $!"
done
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 300); do [ "$(wc -l <"$top/began")" -ge 5 ] && break; sleep 0.1; done
kill -STOP $home && touch "$top/go-decide"
for _ in $(seq 100); do "$ALLBACK" status job --json | jq -e .counters.decided >/dev/null && break; sleep 0.1; done
touch "$top/go-goal" && sleep 2 && kill -CONT $home
"$ALLBACK" wait job --timeout 60s 2>&1 | grep '4 MiB' && exit 1
"$ALLBACK" wait job --timeout 1s >/dev/null || exit 2
