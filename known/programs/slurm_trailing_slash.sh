# A cluster that is resumed as `--dir cluster/` (as tab completion writes it) does not take over its allocations.
# They rejoin, and are never drained or let go: they idle until their time limit, beyond --max-allocations.
# docs/slurm.md: "A cluster that resumes before then takes them over."
allback=$ALLBACK && dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'kill $up; wait; rm -rf "$dir"' EXIT
start() {
    rm -f cluster/cluster.json
    "$allback" up --dir "$1" --slurm --advertise 127.0.0.1 --allow-programs --idle-timeout 10s --sbatch "--time=30" >/dev/null &
    up=$!
    until [ -f cluster/cluster.json ]; do sleep 0.1; done
}
printf '#!/bin/sh\necho allback 1 nothing; while read -r _; do echo done; done\n' >prover
start cluster
source cluster/env
"$allback" submit job nothing --program prover --wait | head -n 1
kill -HUP $up && wait # The login ends.
start cluster/
sleep 40
echo "allocations after 40 idle seconds, with --idle-timeout 10s: $(squeue --noheader | wc -l)"
[ -z "$(squeue --noheader)" ]
