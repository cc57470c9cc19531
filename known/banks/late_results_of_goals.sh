# Each of five goals has a way that cancels it, and one that emits 900 KB just afterwards. The goals keep those, and the scope
# that waits for them fails the job. It is done if the late ways cancel too (LATE=cancel).
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 \$@
while read -r _ id type _ _ n; do
    case \$type in
    root) printf "\$id scope then : 0\n%s\n\$id end\n" "\$(seq 5 | sed "s/.*/\$id wait & goal : &/")" ;;
    goal) printf "\$id spawn first%d : 0\n\$id spawn late%d : 0\n" \$n \$n ;;
    first? | late?)
        echo >>"$top/began"
        until [ -e "$top/go-\${type%?}" ]; do sleep 0.05; done
        if [ \${type%?} = first ]; then echo \$id cancel; else printf "\$id emit : \"%0900000d\"\n" 0 && echo \$id ${LATE:-add late 1}; fi
        ;;
    esac
    echo \$id done
done
END
touch "$top/began"
slow_bank 0 1
for types in "root goal then" first{1..5} late{1..5}; do
    "$ALLBACK" worker --slots 1 -- sh "$top/prover" "$types" >/dev/null 2>&1 &
    pids="$pids $!"
done
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 300); do [ "$(wc -l <"$top/began")" -ge 10 ] && break; sleep 0.1; done
# The cancellations are in the log first, but no worker hears of them before the late ways have ended.
sleep 1 && echo 2000 >"$top/slow-00" && touch "$top/go-first" && sleep 0.7 && touch "$top/go-late" && sleep 1.3 && rm "$top/slow-00"
"$ALLBACK" wait job --timeout 60s 2>&1 | grep '4 MiB' && exit 1
"$ALLBACK" wait job --timeout 1s >/dev/null || exit 2
