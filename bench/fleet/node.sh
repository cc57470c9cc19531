#!/usr/bin/env bash
# Starts this machine's part of the fleet of docs/performance-fleet.md. Run it on every machine.
#
#   BANK_HOSTS="b0 b1 ... b19" node.sh banks   HOST DIR [FIRST-KILL]
#   BANK_HOSTS="b0 b1 ... b19" node.sh workers HOST DIR [FIRST-KILL]
#
# HOST is this machine's name and DIR an empty folder. ALLBACK_CREDENTIALS must be set. FIRST-KILL is a Unix time.
# A machine's workers are killed then, and again after 5 s for each of the MACHINES, and are back 5 s later.
# For banks it is when the first bank's leader is killed; the next bank's follows every 30 s. That needs jq.
set -euo pipefail
role=$1 host=$2 dir=$3
read -ra hosts <<<"$BANK_HOSTS"

address() { echo "${hosts[($1 * 3 + $2) % ${#hosts[@]}]}:$((7400 + $1))"; }
peers() { echo "$(address "$1" 0),$(address "$1" 1),$(address "$1" 2)"; }

# kill_leader BANK ADDRESS TIME: kills the replica at ADDRESS, whenever it leads on its bank's turn.
kill_leader() {
    for ((at = $3; ; at += 30 * ${BANKS:-20})); do
        sleep $((at - $(date +%s)))
        leader=$(allback status --join "$(peers 0)" --json | jq -r ".banks[] | select(.id == $1).leader") || continue
        [ "$leader" != "$2" ] || { kill -KILL "$(cat "$dir/b$1.pid")" && echo "killed the leader of bank $1"; }
    done
}

banks() {
    for bank in $(seq 0 $((${BANKS:-20} - 1))); do
        for seat in 0 1 2; do
            local own
            own=$(address "$bank" $seat)
            [ "${own%:*}" = "$host" ] || continue
            [ $seat != 0 ] || allback bank create --dir "$dir/b$bank" --bank "$bank" --peers "$(peers "$bank")"
            while :; do
                allback bank --dir "$dir/b$bank" --bank "$bank" --join "$(peers 0)" \
                    --listen "0.0.0.0:${own#*:}" --advertise "$own" &
                echo $! >"$dir/b$bank.pid"
                wait $! || sleep 0.5
            done &
            [ $# = 0 ] || kill_leader "$bank" "$own" $(($1 + 30 * bank)) &
        done
    done
    wait
}

workers() {
    local kill_at=${1:-}
    while :; do
        allback worker --join "$(peers 0)" --count "${WORKERS:-40}" --slots "${SLOTS:-8}" --dir "$dir" \
            --listen 0.0.0.0:8000 --advertise "$host" --domain "${DOMAIN:-$host}" --connect-timeout 120s &
        [ -n "$kill_at" ] || break
        sleep $((kill_at - $(date +%s)))
        # shellcheck disable=SC2046
        kill -KILL $! $(pgrep -P $!)
        sleep 5
        kill_at=$((kill_at + 5 * ${MACHINES:-100}))
    done
    wait
}

"$role" "${@:4}"
