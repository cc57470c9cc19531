# A scope's waits cross the link to the first bank though it has been cancelled, and its continuation waits for them.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root wide stop goal after
while read -r _ type rest; do
    case \$type in
    root) printf 'scope after : 0\nspawn stop : 0\nspawn wide : 0\nend\n' ;;
    wide)
        for n in \$(seq 120); do printf "wait g\$n goal : \"%0400000d\"\n" 0; done
        touch "$top/sent" ;;
    stop)
        until [ -e "$top/sent" ]; do sleep 0.1; done
        sleep 1
        echo cancel ;;
    esac
    date +%s%3N >>"$top/ran"
    echo done
done
END
narrow_link 32mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
date +%s%3N >>"$top/ran"
idle=$(awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most + 0 }' "$top/ran")
echo "no task ran for $idle ms"
((idle <= 5000))
