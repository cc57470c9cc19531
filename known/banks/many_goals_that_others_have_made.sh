# Each wait goes to the bank of the job's goals only after its run, though the goal has finished. So does a tag that was seen.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root again leaf
while read -r _ id type _; do
    case \$type in
    root) then=again ;;
    again) then=leaf ;;
    *) then= ;;
    esac
    if [ -n "\$then" ]; then
        echo "\$id scope \$then : 0"
        seq -f "\$id wait g%.0f leaf : 0" 250000
        echo \$id end
    fi
    [ -z "\$then" ] || date +%s%3N >"$top/ran"
    echo \$id done
done
END
narrow_link 16mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 200s >/dev/null || exit 2
idle=$(($(date +%s%3N) - $(cat "$top/ran")))
echo "no task ran for $idle ms"
((idle <= 5000))
