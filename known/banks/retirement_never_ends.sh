# A draining bank stays home to new jobs whose shelf has a kept job. While those wait for shared goals and overlap, it never retires.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 root goal nothing
while read -r _ id type _; do
    case $type in
    root) printf "$id scope nothing : 0\n$id wait g goal : 0\n$id end\n" ;;
    goal) sleep 5 ;;
    esac
    echo $id done
done
END
export ALLBACK_JOIN=127.0.0.1:21810
for n in 0 1; do
    "$ALLBACK" bank create --bank $n --dir "$top/b$n" --peers 127.0.0.1:2181$n >/dev/null || exit 2
    "$ALLBACK" bank --bank $n --dir "$top/b$n" --listen 127.0.0.1:2181$n 2>/dev/null &
    pids="$pids $!"
done
"$ALLBACK" worker --bank 0 --dir "$top/w" --slots 64 -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
until_status '.banks | length == 2' && sleep 1
seq 1500 | xargs -P8 -I{} "$ALLBACK" submit kept{} nothing >/dev/null || exit 2
for n in $(seq 300); do
    "$ALLBACK" submit new$n root >/dev/null || exit 2
    [ $n != 20 ] || { "$ALLBACK" retire 1 & retire=$! pids="$pids $!"; }
    [ $n -le 20 ] || kill -0 $retire 2>/dev/null || exit 0
    sleep 0.1
done
echo "not retired after 30 s, though no job takes over 5 s"; exit 1
