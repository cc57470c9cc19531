# While the first bank is away, a job is throttled after 1 MiB of results. But the runs that have begun still add theirs,
# and afterwards nothing runs until the link has carried nearly all of them.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root leaf
while read -r _ id type _; do
    if [ "\$type" = root ]; then
        touch "$top/began" && sleep 3
        for _ in \$(seq 8); do echo "\$id spawn leaf : 0"; done
    else
        printf "\$id emit : \"%0900000d\"\n" 0
    fi
    date +%s%3N >>"$top/times"
    echo \$id done
done
END
narrow_link 4mbit
read -r first _ <<<"$pids"
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 100); do [ -e "$top/began" ] && break; sleep 0.1; done
kill -STOP "$first" && sleep 6 && kill -CONT "$first" || exit 2
date +%s%3N >"$top/times"
"$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
date +%s%3N >>"$top/times"
idle=$(sort "$top/times" | awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most }')
echo "nothing ran for $idle ms after the first bank was back"
((idle <= 5000))
