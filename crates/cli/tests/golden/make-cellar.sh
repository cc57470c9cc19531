#!/usr/bin/env bash
# Makes the archive of a cluster that was stopped with open escrows and a protected job, and of that job's backup.
#
#   make-cellar.sh WRITER PROGRAM ARCHIVE
#
# The arguments are as for make.sh. The archive goes into cellars/.
set -euo pipefail
writer=$(realpath "$1") program=$(realpath "$2") archive=$(realpath "$3")
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$scratch"' EXIT
cd "$scratch"

ALLBACK_TEST_HOLD=1 "$writer" up --dir cluster --banks 2 --workers 3 --slots 16 -- "$program" &
until [ -e cluster/cluster.json ]; do sleep 0.1; done
source cluster/env
worker=$(jq 'first(.processes[] | select(.role == "worker")) | .pid' cluster/cluster.json)
"$program" "$ALLBACK_JOIN" "$worker"
# The members that do not stop finish meanwhile.
sleep 2
"$writer" status --json | jq -c '.banks[].totals | with_entries(select(.key | startswith("escrows")))'
"$writer" stop
kill -KILL "$worker" 2>/dev/null || true
wait
rm -rf cluster/bank-*/{log-*,snapshot-*,end-of-log,volumes} cluster/{logs,env}
tar --create --xz --sort=name --owner=0 --group=0 --numeric-owner --file "$archive" cluster place
