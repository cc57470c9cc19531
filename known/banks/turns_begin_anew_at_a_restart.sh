# Jobs take turns on a slot from the oldest on, and anew whenever its worker restarts. So the newest of 18 gets none while
# restarts come sooner than a round ends. It does without them (RESTARTS=0).
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 endless short
while read -r _ type _; do
    echo begin
    [ \$type = short ] || { sleep 0.15 && echo 'spawn endless : 0'; }
    echo >>"$top/\$type"
    echo done
done
END
one_bank 1
worker=${pids##* }
for n in $(seq 17); do "$ALLBACK" submit "old$n" endless >/dev/null || exit 2; done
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
others=$(wc -l <"$top/endless") && ((others > 2 * 17)) || exit 2
echo "a job had no turn in 12 s, while 17 others had $others"
exit 1
