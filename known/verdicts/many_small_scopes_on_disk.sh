# The members of small scopes share their place on disk with other tasks, so after a cancel they are read one by one.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root fill drip leaf
while read -r _ type _; do
    case \$type in
    root) printf 'spawn drip : 0\nscope leaf : 0\nspawn fill : 0\nend\n' ;;
    fill)
        members=\$(yes 'spawn leaf priority=-1 : 0' | head -n 400)
        for n in \$(seq 30); do
            for _ in \$(seq 500); do printf 'scope leaf : 0\n%s\nend\n' "\$members"; done
            echo flush \$n; read -r _
        done
        sleep 5
        touch "$top/filled"
        echo cancel ;;
    drip)
        n=0
        until [ -e "$top/filled" ]; do
            printf 'spawn leaf priority=-2 : 0\nflush %d\n' \$((n += 1)); read -r _
            sleep 0.1
        done ;;
    esac
    date +%s%3N >>"$top/ran"
    echo done
done
END
one_bank 2 --frontier-mb 256
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 250s >/dev/null 2>&1 || exit 2
date +%s%3N >>"$top/ran"
idle=$(awk 'NR > 2 && $1 - last > most { most = $1 - last } { last = $1 } END { print most + 0 }' "$top/ran")
echo "no task ran for $idle ms"
((idle <= 5000))
