# Two banks stop hearing each other while their workers lend each other tables, and a third hears both. Tables that are held back
# are then not freed, even those of a job that began over 10 s later and has been deleted (P5). Probably a worker that has borrowed a
# table of the other bank can get no share of it, and so clears no epoch.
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
others=
for i in 0 1 2 3 4 5; do
    "$ALLBACK" worker --bank $((1 + i / 4)) --dir w$i --domain w$i --slots 1 --cache-name w$i -- sh prover.sh 2>> log &
    pids="$pids $!"
    ((i < 4)) || others="$others $!"
done
status() { "$ALLBACK" status --workers --json 2>> log | jq "$1"; }
for _ in $(seq 300); do [ "$(status '[.banks[].workers[]] | length')" = 6 ] && break; sleep 0.2; done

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
for i in $(seq 12); do "$ALLBACK" submit load-$i step $((1000000 * i)) >> log 2>&1 || exit 2; done
sleep 3
nft -f - <<'END' || exit 2
table ip known {
    chain out {
        type filter hook output priority 0
        meta skgid 5001 tcp dport 7420-7422 drop
        meta skgid 5002 tcp dport 7410-7412 drop
    }
}
END
sleep 2
# What follows is to need only bank 1 and the first.
{ kill -KILL $others && wait $others; } 2>> log
# Their verdicts wait for the link.
for i in $(seq 12); do "$ALLBACK" cancel load-$i >> log 2>&1 & pids="$pids $!"; done
sleep 10
frees apart
