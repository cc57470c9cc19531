# Every wait takes its goal's task to the bank of the job's goals, though only the first for each goal is run.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root leaf
while read -r _ type _; do
    if [ "\$type" = root ]; then
        echo 'scope leaf : 0'
        for _ in \$(seq 120); do printf 'wait same leaf : "%0400000d"\n' 0; done
        echo end
    fi
    date +%s%3N >>"$top/ran"
    echo done
done
END
narrow_link 32mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
idle=$(awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most + 0 }' "$top/ran")
echo "no task ran for $idle ms"
((idle <= 5000))
