# Runs that have begun go on though their job is throttled. Their waits pile up while the home of an outer scope is down.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 \$*
while read -r _ id type _; do
    case \$type in
    root) printf "\$id scope leaf : 0\n\$id spawn inner : 0\n\$id end\n" ;;
    inner) printf "\$id scope leaf : 0\n\$id spawn wide : 0\n\$id spawn wide : 0\n\$id spawn wide : 0\n\$id end\n" ;;
    wide)
        echo >>"$top/begun"
        until [ -e "$top/go" ]; do sleep 0.1; done
        seq -f "\$id wait g%.0f leaf : \"$(printf %01000d 0)\"" 700000
        echo "\$id add wide 1" ;;
    esac
    echo \$id done
done
END
export ALLBACK_JOIN=127.0.0.1:7400
types=("inner wide leaf" root)
for bank in 0 1; do
    "$ALLBACK" bank create --bank $bank --dir "$top/b$bank" --peers 127.0.0.1:740$bank >/dev/null || exit 2
    "$ALLBACK" bank --bank $bank --dir "$top/b$bank" --listen 127.0.0.1:740$bank --frontier-mb 4096 2>/dev/null &
    home=$!
    "$ALLBACK" worker --bank $bank --dir "$top/w$bank" --slots 3 -- sh "$top/prover" ${types[bank]} >/dev/null 2>&1 &
    pids="$pids $home $!"
done
"$ALLBACK" submit job root >/dev/null || exit 2
timeout 60 sh -c "until [ \"\$(cat $top/begun 2>/dev/null | wc -l)\" = 3 ]; do sleep 0.1; done" || exit 2
kill -STOP $home
touch "$top/go"
until "$ALLBACK" status job --json | jq -e '.counters.wide == 3' >/dev/null; do
    ((SECONDS < 200)) || exit 2
    sleep 0.5
done
# The graph takes the waits some time after their runs have ended.
sleep 20
kill -CONT $home
# A job that has failed ends soon, and any other would run for long.
"$ALLBACK" wait job --timeout 30s 2>&1 | grep failed && exit 1
exit 0
