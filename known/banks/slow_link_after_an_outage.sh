# While the first bank is away, a channel to it takes 8 MiB, so that tasks go on. A verdict then waits for
# the results in it, however little the link carries.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 root leaf
while read -r _ type _; do
    if [ "\$type" = root ]; then
        touch "$top/began" && sleep 3
        for _ in \$(seq 100); do echo 'spawn leaf : 0'; done
    else
        printf 'emit : "%050000d"\n' 0
    fi
    echo done
done
END
narrow_link 4mbit
read -r first _ <<<"$pids"
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 100); do [ -e "$top/began" ] && break; sleep 0.1; done
kill -STOP "$first" && sleep 6 && kill -CONT "$first" || exit 2
began=$(date +%s%3N)
"$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
late=$(($(date +%s%3N) - began))
echo "the verdict came $late ms after the first bank was back"
((late <= 5000))
