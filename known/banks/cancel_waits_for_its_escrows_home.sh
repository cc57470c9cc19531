# A cancellation from inside an escrow goes by way of that escrow's home, and of those around it. Here that bank is paused for 2 s,
# and a timer's cancellation gets to the scope first, though both tasks ran at the scope's own bank. CONTROL=1 pauses nothing.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root putter finder timer goal then
while read -r _ id type _; do
    case \$type in
    root) printf "\$id %s\n" "scope then : 0" "spawn putter pool=far : 0" "spawn timer : 0" "wait it goal : 0" end ;;
    putter) echo \$id put 5000000 && head -c 5000000 /dev/zero && read -r _ && echo "\$id spawn finder tables=0 : 0" ;;
    finder | timer)
        touch "$top/\$type-runs"
        until [ -e "$top/\$type-may" ]; do sleep 0.02; done
        printf "\$id %s\n" "emit : \"\$type\"" cancel
        ;;
    then) echo \$id results && read -r _ && read -r result && echo "\$result" >"$top/kept" ;;
    esac
    echo \$id done
done
END
export ALLBACK_JOIN=127.0.0.1:7400 ALLBACK_ONE_HOME=true
for n in 0 1; do
    "$ALLBACK" bank create --bank $n --dir "$top/b$n" --peers 127.0.0.1:740$n >/dev/null || exit 2
    "$ALLBACK" bank --bank $n --dir "$top/b$n" --listen 127.0.0.1:740$n 2>/dev/null &
    far=$! pids="$pids $!"
done
# With two disks no save can end.
"$ALLBACK" worker --bank 0 --dir "$top/w0" --slots 4 -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
"$ALLBACK" worker --bank 1 --dir "$top/w1" --pool far -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
until_status '[.banks[].workers[]] | length == 2'
"$ALLBACK" submit job root >/dev/null || exit 2
timeout 30 sh -c "until [ -e '$top/finder-runs' -a -e '$top/timer-runs' ]; do sleep 0.1; done" || exit 2
[ "${CONTROL:-}" = 1 ] || kill -STOP $far
touch "$top/finder-may" && sleep 1.5 && touch "$top/timer-may" && sleep 0.5
kill -CONT $far
"$ALLBACK" wait job --timeout 30s >/dev/null || exit 2
grep finder "$top/kept" || { echo "the continuation got: $(cat "$top/kept")" && exit 1; }
