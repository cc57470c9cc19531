# A channel takes megabytes whatever its link carries, and a verdict waits for the results in it.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root leaf
while read -r _ type _; do
    if [ "\$type" = root ]; then
        for _ in \$(seq 100); do echo 'spawn leaf : 0'; done
    else
        printf 'emit : "%050000d"\n' 0
    fi
    touch "$top/ran"
    echo done
done
END
narrow_link 4mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
late=$(($(date +%s%3N) - $(date -r "$top/ran" +%s%3N)))
echo "the verdict came $late ms after the last task"
((late <= 5000))
