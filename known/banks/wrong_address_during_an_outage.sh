# One address in `--join` has passed to another bank. A command that starts while the first bank is away
# for 5 s is refused, and does not wait. With CONTROL=1 nobody is at that address.
. "$(dirname "$0")/../rig.sh"
cd "$top"
for bank in 0 1; do
    "$ALLBACK" bank create --dir $bank --bank $bank --peers 127.0.0.1:740$bank >/dev/null 2>&1 || exit 2
    "$ALLBACK" bank --dir $bank --bank $bank --listen 127.0.0.1:740$bank --join 127.0.0.1:7400 2>>log &
    pids="$pids $!" first=${first-$!}
done
has_met() { "$ALLBACK" status --json --join 127.0.0.1:7400 2>/dev/null | grep -q 7401; }
for _ in $(seq 100); do has_met && break; sleep 0.1; done
has_met || exit 2
kill -STOP "$first"
(sleep 5; kill -CONT "$first") &
"$ALLBACK" status --join "127.0.0.1:$((7401 + ${CONTROL-0})),127.0.0.1:7400" >said 2>&1 && exit 0
grep "^error: .*this is bank 1" said && exit 1
exit 2
