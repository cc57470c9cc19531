# The size that a resumed task needs counts as one that the cluster once had (`expect_a_fit` in bank/src/bank/queues.rs), for later jobs too.
# CONTROL=1 resumes nothing.
set -u
unset ALLBACK_CREDENTIALS
top=$(mktemp -d) && chmod 755 "$top" && cd "$top" || exit 2
pids=
trap 'exec 2>&-; kill -9 $pids 2>/dev/null; wait 2>/dev/null; rm -rf "$top"' EXIT
export ALLBACK_JOIN=127.0.0.1:7400
bank() { # NUMBER FLAGS...
    allback bank create --bank $1 --dir b$1 --peers 127.0.0.1:740$1 >/dev/null || exit 2
    allback bank --bank $1 --dir b$1 --listen 127.0.0.1:740$1 --copies 1 "${@:2}" 2>b$1.log &
    pids="$pids $!"
}
worker() { # NAME FLAGS...
    allback worker --dir "$top/$1" --listen 127.0.0.1:0 "${@:2}" >$1.log 2>&1 &
    pids="$pids $!"
}
await() { for _ in $(seq 300); do eval "$1" >/dev/null 2>&1 && return; sleep 0.1; done; echo "no scene: $1"; tail -n 5 *.log; exit 2; }
outcome() { allback wait $1 --timeout $2s >/dev/null 2>&1; allback status $1 --json | jq -c '{verdict, counters, reason}'; }
cat >prover.py <<END
import os, sys, time
print("allback 2 big")
for line in sys.stdin:
    memory = b"x" * (200 << 20)
    time.sleep(3)
    open("$top/fits", "w").close()
    while not os.path.exists("$top/go"):
        time.sleep(0.1)
    print(line.split()[1], "done")
END
small() { worker "$@" --slots 1 --task-memory 100MiB -- python3 -u prover.py; }
large() { worker "$@" --slots 1 --task-memory 900MiB -- python3 -u prover.py; }
bank 0
small s; large l
await 'allback status --json | jq -e ".banks[0].workers | length == 2"'
kill $! && wait $!
allback submit job big 0 >/dev/null || exit 2
sleep 12
large l
await '[ -e fits ]'
allback suspend job --to place --grace 1s >/dev/null || exit 2
{ kill -9 $pids; wait; } 2>/dev/null
rm -r b0 s l; pids=; touch go
# Another cluster, which never has a large worker.
bank 0
small s
await 'allback status --json | jq -e ".banks[0].workers | length == 1"'
if [ "${CONTROL:-}" != 1 ]; then
    allback resume place >/dev/null && allback cancel job >/dev/null || exit 2
    outcome job 10 >/dev/null; allback delete job >/dev/null || exit 2
fi
allback submit other big 0 >/dev/null || exit 2
SECONDS=0
said=$(outcome other ${PATIENCE:-45})
echo "another job after $SECONDS s: $said"
jq -e .verdict <<<"$said" >/dev/null
