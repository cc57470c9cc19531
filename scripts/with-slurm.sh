#!/usr/bin/env bash
# Runs a command beside a real Slurm of its own: four nodes of two cores each, all on this machine's loopback.
#
#     scripts/with-slurm.sh sinfo
#
# It shares nothing with a Slurm that the machine may have, and stops only what it started. It needs root.
set -euo pipefail

fail() {
    echo "Slurm could not be set up, so its tests DID NOT RUN: $*" >&2
    [ -z "${dir-}" ] || tail -n 5 "$dir"/*.log >&2 || true
    exit 1
}

PATH=$PATH:/usr/sbin:/sbin
((EUID == 0)) || fail "slurmd needs root."
for tool in munged mungekey slurmctld slurmd sbatch; do
    command -v $tool >/dev/null || fail "install these, as Debian names them: slurmctld slurmd slurm-client munge"
done

# Short, since it holds sockets.
dir=$(mktemp -d /tmp/allback-slurm.XXXXXX)
chmod 755 "$dir"
export SLURM_CONF=$dir/slurm.conf
daemons=()
stop() {
    if ((${#daemons[@]} > 2)); then
        timeout 10 scancel --partition=main || true
        for _ in $(seq 100); do [ -n "$(timeout 2 squeue --noheader)" ] && sleep 0.1 || break; done
    fi
    ((${#daemons[@]} == 0)) || kill -KILL "${daemons[@]}" || true
    wait
    rm -rf "$dir"
}
trap 'stop 2>/dev/null' EXIT
start() { # LOG COMMAND...
    setpriv --pdeathsig KILL "${@:2}" </dev/null &>"$dir/$1.log" &
    daemons+=($!)
}

# Below the ports of outgoing connections and of local clusters.
is_taken() { grep -qsi ":$(printf %04X "$1") " /proc/net/tcp /proc/net/tcp6; }
for _ in $(seq 100); do
    port=$((2000 + RANDOM % 500 * 8))
    for n in 0 1 2 3 4; do ! is_taken $((port + n)) || continue 2; done
    break
done

# `NoInAddrAny` has the daemons listen only where the machine's name leads, which is `localhost` to them.
cat >"$SLURM_CONF" <<END
ClusterName=allback
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort=$port
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
SlurmUser=root
AuthInfo=socket=$dir/munge.socket
StateSaveLocation=$dir/state
SlurmdSpoolDir=$dir/%n
SlurmctldPidFile=$dir/slurmctld.pid
SlurmdPidFile=$dir/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
ReturnToService=2
KillWait=5
$(for n in 1 2 3 4; do echo "NodeName=n$n NodeHostname=localhost NodeAddr=127.0.0.1 Port=$((port + n)) CPUs=2"; done)
PartitionName=main Nodes=n[1-4] Default=YES MaxTime=60 State=UP
END

mungekey --create --keyfile="$dir/munge.key" || fail "mungekey failed."
start munged munged --foreground --force --key-file="$dir/munge.key" --socket="$dir/munge.socket" \
    --pid-file="$dir/munged.pid" --seed-file="$dir/munge.seed"
for _ in $(seq 100); do [ -S "$dir/munge.socket" ] || sleep 0.1; done
mkdir "$dir"/{state,n1,n2,n3,n4}
start slurmctld slurmctld -D
for n in 1 2 3 4; do start n$n slurmd -D -N n$n; done
until [ "$(timeout 5 sinfo --noheader --states=idle --format=%D:%t 2>/dev/null)" = 4:idle ]; do
    ((SECONDS - ${began:=$SECONDS} < 60)) || fail "its nodes did not come up within a minute."
    sleep 0.2
done

"$@"
