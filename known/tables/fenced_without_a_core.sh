# 100 workers pass tables around on the one core that their bank has, and some are fenced though nothing has failed. Four (WORKERS=4) are not.
. "$(dirname "$0")/../rig.sh"
head -c 500K /dev/urandom >"$top/bytes"
cat >"$top/prover" <<END
echo allback 2 root pass
while read -r _ id type tables _ _; do
    [ \$tables = 0 ] || { echo \$id map 0 && read -r _; }
    if [ \$type = root ]; then
        seq -f "\$id spawn pass key=%g : 0" $((4 * ${WORKERS:-100}))
    elif [ ! -e "$top/stop" ]; then
        echo "\$id put file : $top/bytes" && read -r _ table
        echo "\$id spawn pass tables=\$table key=\$(date +%N) : 0"
    fi
    echo \$id done
done
END
up --banks 1 --workers "${WORKERS:-100}" --slots 4 --memory-budget 1GiB --cache-disk-budget 0 -- "$ALLBACK" worker -- sh "$top/prover"
family() { echo "$1" && for child in $(cat /proc/"$1"/task/*/children 2>/dev/null); do family "$child"; done; }
pin() { for pid in $(family "$up"); do taskset -apc "$1" "$pid"; done >/dev/null 2>&1; }
pin "$(awk '{ print $39 }' /proc/self/stat)"
"$ALLBACK" submit job root >/dev/null || exit 2
sleep 25 && touch "$top/stop"
pin "$(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)"
"$ALLBACK" events --connect-timeout 40s >"$top/events" || exit 2
fences=$(grep -c "fenced.*missed its lease" "$top/events")
echo "$fences workers were fenced"
((fences == 0))
