# While two banks cannot hear each other and a third hears both, tables that were held back are not freed, even those of a
# job that began over 10 s later and has been deleted (P5). No two of those banks draw the same circle.
. "$(dirname "$0")/../rig.sh"
cd "$top" && chmod 777 . || exit 2
cat > prover.sh <<'END'
echo allback 1 step
while read -r _ _ _ _ n; do
    if [ "$n" -gt 0 ]; then
        printf 'put 4\ndata'
        read -r _ table
        echo "spawn step tables=$table key=$n : $((n - 1))"
    fi
    echo done
done
END

peers() { echo "127.0.0.1:74${1}0,127.0.0.1:74${1}1,127.0.0.1:74${1}2"; }
export ALLBACK_JOIN=$(peers 0)
for bank in 0 1 2; do
    "$ALLBACK" bank create --dir b${bank}0 --bank $bank --peers "$(peers $bank)" >> log 2>&1 || exit 2
    for seat in 0 1 2; do
        # The firewall knows a bank's calls by its group.
        setpriv --regid 500$bank --clear-groups \
            "$ALLBACK" bank --dir b$bank$seat --bank $bank --listen 127.0.0.1:74$bank$seat --domain $seat 2>> log &
        pids="$pids $!"
    done
done
for i in 0 1 2 3; do
    "$ALLBACK" worker --bank 1 --dir w$i --domain w$i --slots 1 --cache-name w$i -- sh prover.sh 2>> log &
    pids="$pids $!"
done
status() { "$ALLBACK" status --workers --json 2>> log | jq "$1"; }
for _ in $(seq 300); do [ "$(status '[.banks[].workers[]] | length')" = 4 ] && break; sleep 0.2; done

# Runs a line of keyed tasks, deletes its job, and fails if any of its tables outlasts that by 30 s.
frees() { # NAME
    local before live
    before=$(status '[.banks[].tables_live] | add') || exit 2
    timeout 100 "$ALLBACK" submit "$1" step 1000 --wait >> log 2>&1 && "$ALLBACK" delete "$1" >> log || exit 2
    local until=$((SECONDS + 31))
    while live=$(status "[.banks[].tables_live] | add - $before") || exit 2; ((live > 0 && SECONDS < until)); do sleep 1; done
    echo "$1: $live tables are left"
    ((live <= 0))
}
frees whole || exit 2
nft -f - <<'END' || exit 2
table ip known {
    chain out {
        type filter hook output priority 0
        meta skgid 5001 tcp dport 7420-7422 drop
        meta skgid 5002 tcp dport 7410-7412 drop
    }
}
END
sleep 12
frees apart
