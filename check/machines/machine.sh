#!/usr/bin/env bash
# One machine's part in a run on real machines. Three clusters run side by side, with workers in
# Rust, provers, and workers in Python. Any command may be sent to all machines: each does its part.
#
#     create               creates the banks; once
#     start GROUP...       starts the programs of these machines, on which none may be running
#     ready                waits until every replica votes and every worker has joined
#     fault KIND GROUP...  notes that a fault is about to hit these machines
#     apart BANK           notes that this bank has just restarted, and cannot hear another
#     healed               notes that the fault is over: P5's clock starts here
#     finish               ends the load, and waits for as long as frees may take
#     pack FOLDER          puts this machine's records and logs in one file there
#
# A GROUP is a host, a zone, a role, a role with its bank such as `bank1`, or `all`.
# CHECK_DATA is a folder on the disk that faults hit, and CHECK_KEEP one that they spare.
# CHECK_HOST is this machine's name in the file `hosts`, if that is not its host name.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
host=${CHECK_HOST:-$(uname -n)} data=${CHECK_DATA:?} keep=${CHECK_KEEP:?}
read -r role bank < <(awk -v host="$host" '$1 == host { print $3, $4 }' "$here/hosts") ||
    { echo "$host is not in $here/hosts" >&2; exit 2; }

declare -A ports=([rust]=7400 [provers]=7410 [python]=7420)
declare -A slots=([rust]=64 [provers]=16 [python]=32)
declare -A mixes=([rust]="everything pruning nesting" [provers]=provers [python]=python)

export ALLBACK_CREDENTIALS=$here/credentials ALLBACK_CONNECT_TIMEOUT=10m
export ALLBACK_PYTHON=${ALLBACK_PYTHON:-python3} PYTHONPATH=$here/python PYTHONDONTWRITEBYTECODE=1

main() {
    mkdir -p "$keep/logs"
    case ${1:-}/$role in
    create/bank) each_cluster create ;;
    start/*) if hosts "${@:2}" | grep -Fx "$host" >/dev/null; then each_cluster start; fi ;;
    ready/watcher) each_cluster ready ;;
    fault/watcher) echo "$2 $EPOCHREALTIME $(victims "${@:3}")" >"$keep/fault" ;;
    apart/watcher) echo "$2 $EPOCHREALTIME" >"$keep/apart" ;;
    healed/watcher) each_cluster healed "$EPOCHREALTIME"; rm -f "$keep/fault" "$keep/apart" ;;
    finish/client) touch "$keep/finish"; each_cluster await_clients; sleep 35 ;;
    pack/*) pack "$2" ;;
    create/* | ready/* | fault/* | apart/* | healed/* | finish/*) ;;
    *) sed -n '2,16s/^# \?//p' "$0" >&2 && exit 2 ;;
    esac
}

each_cluster() {
    for cluster in "${!ports[@]}"; do
        port=${ports[$cluster]} dir=$data/$cluster
        export CHECK_RECORD=$keep/$cluster/$host
        ALLBACK_JOIN=$(seats 0) && export ALLBACK_JOIN
        "$@"
    done
}

create() {
    [ "$host" = "$(hosts "bank$bank" | sed 1q)" ] || return 0
    "$here/allback" bank create --dir "$dir" --bank "$bank" --peers "$(seats "$bank")"
}

# It never asks whether a program still runs: a wrong answer would look like a hang of that program.
start() {
    note exec true # Fixes this machine's clock for load.py.
    "start_$role"
}

start_bank() {
    serve "$host" "$here/allback" bank --dir "$dir" --bank "$bank" --domain "$host" \
        --listen "0.0.0.0:$port" --advertise "$host:$port"
}

start_worker() {
    local flags=(--dir "$dir" --bank "$bank" --domain "$host" --listen "0.0.0.0:$port"
        --advertise "$host:$port" --slots "${slots[$cluster]}" --memory-budget 400MiB)
    local record=("$here/allback-check" record --record "$CHECK_RECORD" --node)
    case $cluster in
    rust) serve "$host" "${record[@]}" "$host" worker "${flags[@]}" ;;
    python)
        serve "$host" env "CHECK_NODE=$host-prover" "${record[@]}" "$host" \
            exec "$here/allback" worker --python "$here/load.py" "${flags[@]}"
        ;;
    provers)
        serve "$host" "${record[@]}" "$host" exec "$here/allback" worker "${flags[@]}" \
            -- "${record[@]}" "$host-prover" prover
        ;;
    esac
    launch "$host-census" record census "$host=$dir"
}

start_client() {
    local mix seed
    seed=$(($(<"$here/seed") + 10 * $(hosts client | grep -nFx "$host" | cut -d: -f1)))
    for mix in ${mixes[$cluster]}; do
        local flags=(--seed $((++seed)) --until "$keep/finish")
        case $mix in
        python) launch "$host-$mix" "$ALLBACK_PYTHON" "$here/load.py" "${flags[@]}" ;;
        *) launch "$host-$mix" record client --mix "$mix" "${flags[@]}" ;;
        esac
    done
}

start_watcher() {
    launch "$host" record watcher
}

# Runs a program as the node $1. Faults end this shell with it, so any other end is a surprise.
launch() {
    (
        export CHECK_NODE=$1
        echo "$EPOCHREALTIME starting"
        "${@:2}" && status=0 || status=$?
        sleep 1
        note surprise "$1 ended by itself, with status $status"
    ) </dev/null >>"$keep/logs/$1-$cluster.log" 2>&1 &
}

# As `launch`, and the record says so if the program hangs before it listens.
serve() {
    launch "$@"
    (
        for _ in {1..100}; do
            grep -q ":$(printf %04X "$port") 00000000:0000 0A" /proc/net/tcp && exit
            sleep 0.1
        done
        note surprise "$1 was started, and did not listen within 10 s"
        grep '' /proc/[0-9]*/task/*/{comm,wchan}
    ) </dev/null >>"$keep/logs/$1-$cluster.log" 2>&1 &
}

ready() {
    "$ALLBACK_PYTHON" - "$here/allback" "$(hosts bank | wc -l)" "$(hosts worker | wc -l)" <<'END'
import json, subprocess, sys, time

for _ in range(60):
    status = subprocess.run(["timeout", "20", sys.argv[1], "status", "--json"], stdout=subprocess.PIPE)
    status.check_returncode()
    banks = json.loads(status.stdout)["banks"]
    replicas = sum(r["voter"] and r["healthy"] for bank in banks for r in bank["replicas"])
    workers = sum(len(bank["workers"]) for bank in banks)
    if [str(replicas), str(workers)] == sys.argv[2:]:
        sys.exit()
    time.sleep(0.5)
sys.exit(f"only {replicas} replicas vote, and {workers} workers have joined")
END
    echo "$cluster is ready"
}

healed() {
    local kind from nodes apart
    read -r kind from nodes <"$keep/fault"
    note fault "$kind" "$from" "$1" $nodes
    if [ -e "$keep/apart" ]; then
        read -r apart from <"$keep/apart"
        note apart "$apart" "$from" "$1"
    fi
}

# If a client never finishes, the judge says so.
await_clients() {
    local mix
    for mix in ${mixes[$cluster]}; do
        until grep -qs '"Finished"' "$CHECK_RECORD/$host-$mix".* || ((SECONDS > 90)); do sleep 1; done
    done
}

# Programs go on writing meanwhile, for which tar's status is 1.
pack() {
    cp "$here/commit" "$keep/logs"
    tar -C "$keep" -c -I 'zstd -9 -T0' --warning=no-file-changed \
        -f "$1/$host.$EPOCHSECONDS.tar.zst" . || [ $? = 1 ]
}

record() { "$here/allback-check" record --record "$CHECK_RECORD" --node "$CHECK_NODE" "$@"; }

note() { CHECK_NODE=$host-notes record "$@"; }

# The hosts that are in any of these groups.
hosts() {
    awk -v groups=" $* " '/^[^#]/ {
        for (i = split("all " $1 " " $2 " " $3 " " $3 $4, names); i > 0; i--)
            if (index(groups, " " names[i] " ")) { print $1; next }
    }' "$here/hosts"
}

seats() { hosts "bank$1" | sed "s/$/:$port/" | paste -sd,; }

# The nodes on those hosts that may be fenced.
victims() {
    local victim mix
    for victim in $(hosts "$@"); do
        echo -n "$victim "
        if hosts client | grep -Fx "$victim" >/dev/null; then
            for mix in ${mixes[*]}; do echo -n "$victim-$mix "; done
        fi
    done
}

main "$@"
