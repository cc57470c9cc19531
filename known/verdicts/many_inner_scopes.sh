# A scope with a million others in it is cancelled. Its bank, which gets half of its time, cancels and closes those one by one,
# and only then does the continuation run. With CONTROL=1 it has 50,000.
. "$(dirname "$0")/../rig.sh"
flushes=200
[ "${CONTROL:-}" != 1 ] || flushes=10
cat >"$top/prover" <<END
echo allback 2 root fill then
while read -r _ id type _; do
    case \$type in
    root) printf "\$id scope then : 0\n\$id spawn fill : 0\n\$id end\n" ;;
    fill)
        scopes=\$(printf "\$id scope never : 0\n\$id spawn never : %d\n\$id end\n" \$(seq 5000))
        for n in \$(seq $flushes); do printf "%s\n\$id flush \$n\n" "\$scopes" && read -r _; done
        sleep 3 && echo \$id cancel
        ;;
    esac
    date +%s%3N >"$top/\$type"
    echo \$id done
done
END
one_bank 2
{ until [ -e "$top/fill" ]; do sleep 0.1; done; until [ -e "$top/end" ]; do kill -STOP $bank; sleep 0.05; kill -CONT $bank; sleep 0.05; done; } &
brake=$! pids="$pids $!"
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 200s >/dev/null 2>&1
code=$?
date +%s%3N >"$top/end" && touch "$top/fill" && wait $brake
[ $code = 0 ] || exit 2
before=$(($(<"$top/then") - $(<"$top/fill"))) after=$(($(<"$top/end") - $(<"$top/then")))
echo "nothing ran for $before ms before the continuation, and for $after ms after it"
((before <= 5000 && after <= 5000))
