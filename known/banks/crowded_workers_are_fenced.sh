# 200 busy workers share one core with their bank. Some of them go without it for a whole lease.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 200 --slots 128
core=$(taskset -cp $$ | grep -o '[0-9]*$')
for pid in $(jq '.processes[].pid' "$top/cluster/cluster.json"); do taskset -acp "$core" "$pid" >/dev/null || exit 2; done
timeout 60 "$ALLBACK" bench search --shuffle --task-ms 2000 --tasks 40000000 --depth 40 --tables 600 >/dev/null 2>&1
[ $? = 124 ] || exit 2
fences=$(cat "$top"/cluster/logs/* | grep -c 'fencing a worker')
echo "$fences workers were fenced"
((fences == 0))
