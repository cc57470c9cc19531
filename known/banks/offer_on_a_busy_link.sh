# An offer overtakes the work that waits at its bank, but not the 4 MiB that are on their way already.
# With CONTROL=1 the link is idle.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 flood offer
while read -r _ type _; do
    if [ "\$type" = flood ]; then
        for _ in \$(seq 400); do printf 'emit : "%0500000d"\n' 0; done
    else
        # The quickest of three, so that a busy machine is not taken for the bug.
        for n in 1 2 3; do
            sleep 1
            began=\$(date +%s%3N)
            echo "offer max bound \$n : 0"
            until echo 'best bound' && read -r _ best && [ "\$best" = \$n ]; do sleep 0.01; done
            echo \$((\$(date +%s%3N) - began))>>"$top/took"
        done
    fi
    echo done
done
END
narrow_link 32mbit
[ -n "${CONTROL-}" ] || "$ALLBACK" submit flood flood >/dev/null || exit 2
sleep 2
"$ALLBACK" submit job offer >/dev/null && "$ALLBACK" wait job --timeout 40s >/dev/null || exit 2
took=$(sort -n "$top/took" | head -1)
echo "an offer took $took ms"
((took <= 250))
