# What a prover starts in a process group of its own, as `setsid` and `timeout` do, outlives the cluster.
allback=$ALLBACK && dir=$(mktemp -d) || exit 2
trap 'rm -rf "$dir"' EXIT
mkdir "$dir/program"
echo 'setsid sh solver.sh; echo the solver has ended >&2' >"$dir/program/run.sh"
echo "echo allback 1 solve; read -r _; echo \$\$ >$dir/pid; exec sleep 60" >"$dir/program/solver.sh"
"$allback" up --dir "$dir/c" --workers 3 --allow-programs >/dev/null 2>&1 &
up=$!
until [ -f "$dir/c/cluster.json" ]; do sleep 0.1; done
source "$dir/c/env"
"$allback" submit job solve --program "$dir/program" -- sh run.sh >/dev/null
until [ -s "$dir/pid" ]; do sleep 0.1; done
kill $up && wait
sleep 3
state=$(ps -o stat= -p "$(cat "$dir/pid")")
[[ -z $state || $state = Z* ]] && exit 0
echo "the solver still runs 3 s after the cluster has stopped"
kill "$(cat "$dir/pid")"
exit 1
