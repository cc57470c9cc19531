#!/usr/bin/env bash
# Makes the archive of a stopped cluster, which every later release must open (end_to_end/golden.rs).
#
#   make.sh WRITER PROGRAM STOPPER ARCHIVE
#
# WRITER is the `allback` of a release, and PROGRAM is program.rs, built as an example in its checkout.
# STOPPER is the same `allback` or, if that has no `stop`, its bridge. Add an archive for each release, and never replace one.
set -euo pipefail
writer=$(realpath "$1") program=$(realpath "$2") stopper=$(realpath "$3") archive=$(realpath "$4")
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$scratch"' EXIT
cd "$scratch"
export ALLBACK_TEST_HOLD=1 ALLBACK_FRONTIER_MB=8

up() {
    "$1" up --dir cluster --banks 2 --workers 2 --slots 4 -- "$program" &
    until [ -e cluster/cluster.json ]; do sleep 0.1; done
    source cluster/env
}

up "$writer"
"$program" "$ALLBACK_JOIN"
kill $! && wait
cp -a cluster/bank-1-2 unstopped && rm -f unstopped/portable-state

up "$stopper"
# Nothing runs until the old workers are fenced. Then bank 1 is made to stop first, so that the state of
# bank 0 has batches which have not arrived.
sleep 5
signal() { kill "-$1" $(jq ".processes[] | select(.role == \"bank\" and .bank == $2) | .pid" cluster/cluster.json); }
signal STOP 1
"$stopper" stop &
sleep 0.2 && signal STOP 0 && signal CONT 1
sleep 0.4 && signal CONT 0
wait $! && wait
# This replica is to have missed the stop.
rm -r cluster/bank-1-2 && mv unstopped cluster/bank-1-2
# Beside a portable state, the log does not count. One is kept, to show that it is not in the way.
for replica in cluster/bank-{0-0,0-1,0-2,1-0}; do rm -rf "$replica"/{log-*,snapshot-*,end-of-log,volumes}; done
rm -r cluster/{logs,env}
tar --create --xz --sort=name --owner=0 --group=0 --numeric-owner --file "$archive" cluster
