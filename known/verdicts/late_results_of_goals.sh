# Two goals each have 30 ways, of which each emits 100 KB and cancels the rest. One proof of each would do.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root goal way leaf
while read -r _ type _; do
    case \$type in
    root) printf 'scope leaf : 0\nwait a goal role=premise : 0\nwait b goal role=premise : 0\nend\n' ;;
    goal) for _ in \$(seq 30); do echo 'spawn way : 0'; done ;;
    way)
        echo >>"$top/began"
        until [ -e "$top/go" ]; do sleep 0.2; done
        printf 'emit : "%0100000d"\ncancel\n' 0
        ;;
    esac
    echo done
done
END
touch "$top/began"
one_bank 60
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 300); do [ "$(wc -l <"$top/began")" -ge 60 ] && break; sleep 0.1; done
# All the ways end while the bank stands still, so none hears of another.
kill -STOP $bank && touch "$top/go" && sleep 1 && kill -CONT $bank
"$ALLBACK" wait job --timeout 60s 2>&1 | grep '4 MiB' && exit 1
"$ALLBACK" wait job --timeout 1s >/dev/null || exit 2
