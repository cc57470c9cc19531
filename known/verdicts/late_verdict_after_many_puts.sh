# With no fault, on links of 1 Gbit/s, a job's verdict comes far more than 5 s after its last task has ended (P5),
# if many workers put a table at about the same time. Each worker may have 3 s worth of unsaved bytes, but they share the disks.
PUTTERS=${PUTTERS:-16} MB=${MB:-100}
mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs -o size=12G tmpfs /mnt && cd /mnt || exit 2

# Three workers keep the copies, as under `up --slurm`. Each receives at 1 Gbit/s. Nothing else is limited.
tc qdisc add dev lo root handle 1: htb || exit 2
for i in 1 2 3; do
    tc class add dev lo parent 1: classid 1:$i htb rate 1gbit burst 1m cburst 1m quantum 65536
    tc filter add dev lo parent 1: protocol ip u32 match ip dport 750$i 0xffff flowid 1:$i || exit 2
done

head -c ${MB}000000 /dev/urandom > table
cat > prover.sh <<'END'
echo allback 1 fan keep
while read -r _ type _ _ n; do
    if [ "$type" = fan ]; then
        for _ in $(seq "$n"); do echo "spawn keep : 0"; done
    else
        sleep 1
        echo "put file : /mnt/table"
        read -r _ table
        echo "emit tables=$table : 1"
        date +%s.%N >> /mnt/ends
    fi
    echo done
done
END

export ALLBACK_JOIN=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403 ALLBACK_MEMORY_BUDGET=2GB
"$ALLBACK" bank create --dir b1 --peers $ALLBACK_JOIN 2>> log
for i in 1 2 3; do
    "$ALLBACK" bank --dir b$i --listen 127.0.0.1:740$i --domain b$i 2>> log &
    "$ALLBACK" worker --tables-only --dir d$i --listen 127.0.0.1:750$i --domain d$i --cache-name d$i 2>> log &
done
for i in $(seq "$PUTTERS"); do
    "$ALLBACK" worker --slots 1 --domain w$i --cache-name w$i --cache-dir /mnt -- sh prover.sh 2>> log &
done
until [ "$("$ALLBACK" status --workers --json | jq '.banks[0].workers | length')" = $((PUTTERS + 3)) ]; do sleep 0.2; done

run() { # NAME TASKS
    : > ends
    verdict=$("$ALLBACK" submit "$1" fan "$2" --wait --json 2>> log | tail -1 | jq -r .verdict)
    late=$(jq -s "now - max" ends)
    printf '%s: %s tasks, %s runs, %s %.1f s after the last run ended\n' "$1" "$2" "$(wc -l < ends)" "$verdict" "$late"
    "$ALLBACK" delete "$1" >> log
}
run first 1
run second 1
run together "$PUTTERS"
echo "fences: $("$ALLBACK" status --json | jq '.banks[0].totals.fenced')"
[ "$verdict" = done ] && jq -en "$late <= 5" > /dev/null
