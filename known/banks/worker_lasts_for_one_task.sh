# A bank that has handed out a task of every job begins its next round with the same job. So if each worker lasts for only one task,
# that job has every turn, and the newest of three gets none. It does without the restarts (RESTARTS=0).
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 endless short
while read -r _ id type _; do
    [ \$type = short ] || { sleep 2 && echo "\$id spawn endless : 0"; }
    echo >>"$top/\$type"
    echo \$id done
done
END
one_bank 1
worker=${pids##* }
for n in $(seq 2); do "$ALLBACK" submit "old$n" endless >/dev/null || exit 2; done
restart() {
    kill -TERM "$worker" && wait "$worker"
    [ $# = 0 ] || "$ALLBACK" submit job short >/dev/null || exit 2
    "$ALLBACK" worker --dir "$top/w" --slots 1 -- sh "$top/prover" >/dev/null 2>&1 &
    worker=$! pids="$pids $!"
}
restart and submit
: >"$top/endless"
for n in $(seq 8); do
    sleep 1.5
    [ -e "$top/short" ] && exit 0
    ((n > ${RESTARTS:-7})) || restart
done
others=$(wc -l <"$top/endless") && ((others > 2 * 2)) || exit 2
echo "a job had no turn, while two others had $others"
exit 1
