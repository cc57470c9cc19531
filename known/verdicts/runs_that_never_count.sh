# A thousand runs each emit 2 MB at the same moment, and never count. Another emits 60 MB, and counts. Over 1 GiB
# is under way before any hears that there is no room, so the job fails, though it is well within its limit.
. "$(dirname "$0")/../rig.sh"
printf 'emit : "%01000000d"\n' 0 >"$top/line"
cat >"$top/prover" <<'END'
echo allback 2 root stopped counted
while read -r _ id type _; do
    case $type in
    root) yes "$id spawn stopped :" | head -1000 && echo "$id spawn counted :" ;;
    stopped)
        echo "$id limit 999 root :" && echo >>"$1/began"
        flock -s "$1/gate" true
        sed "s/^/$id /" "$1/line" "$1/line" && exec sleep 999 ;;
    counted)
        flock -s "$1/gate" true
        for _ in $(seq 60); do printf "$id " && cat "$1/line"; done ;;
    esac
    echo $id done
done
END
exec 8>"$top/gate" && flock 8 && touch "$top/began"
up --workers 4 --banks 1 --replicas 1 -- "$ALLBACK" worker --slots 260 -- sh "$top/prover" "$top" 8>&-
"$ALLBACK" submit job root 0 >/dev/null || exit 2
for _ in $(seq 600); do [ "$(wc -l <"$top/began")" -lt 1000 ] && sleep 0.1; done
flock -u 8
for _ in $(seq 120); do
    said=$("$ALLBACK" status job)
    grep "over the limit of 256 MiB" <<<"$said" && exit 1
    grep -q "results  *60" <<<"$said" && exit 0
    sleep 1
done
exit 2
