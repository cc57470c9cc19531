# Offers overtake other work, and take half of a link of 2 MB/s. So three results of 900 KB are late, more so than beside a job that emits as much (FLOOD=emit).
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 flood root
while read -r _ id type _ _ n; do
    if [ \$type = flood ]; then
        if [ "${FLOOD:-}" ]; then printf \$id' ${FLOOD:-} : "%0200000d"\n' 0; else printf "\$id offer max best \$n"' : "%0200000d"\n' 0; fi
        echo "\$id spawn flood : \$((n + 1))"
        touch "$top/began" && sleep 0.02
    else
        printf "\$id emit : \"%0900000d\"\n" 1 2 3
    fi
    echo \$id done
done
END
narrow_link 16mbit
"$ALLBACK" submit flood flood 0 >/dev/null || exit 2
for _ in $(seq 100); do [ -e "$top/began" ] && break; sleep 0.1; done
sleep 3
"$ALLBACK" submit job root >/dev/null || exit 2
began=$(date +%s%3N)
"$ALLBACK" wait job --timeout 60s >/dev/null 2>&1 || exit 2
late=$(($(date +%s%3N) - began))
echo "a job of one short task took $late ms"
((late <= 5000))
