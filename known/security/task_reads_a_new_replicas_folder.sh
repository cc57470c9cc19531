# A folder is hidden from a worker as that starts. One that is deleted loses its cover, and the next has none.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --tls --allow-programs
replica() { jq '.processes[] | select(.name == "bank-0-2") | .pid' "$top/cluster/cluster.json"; }
pid=$(replica)
kill -STOP "$pid" && rm -r "$top/cluster/bank-0-2" && kill -KILL "$pid" || exit 2
for _ in $(seq 100); do [ -n "$(ls "$top/cluster/bank-0-2" 2>/dev/null)" ] && break; sleep 0.1; done
mkdir "$top/program"
cat >"$top/program/run.sh" <<END
echo allback 2 look
while read -r _ id _; do echo "\$id add files \$(find $top/cluster/bank-0-2 -type f -readable | wc -l)"; echo \$id done; done
END
"$ALLBACK" submit job look --program "$top/program" --wait -- sh run.sh >"$top/said" || exit 2
! grep 'counter files  *[1-9]' "$top/said"
