# A wait takes its task to the bank of the job's goals after its run, though the goal has finished. So does a tag that was seen.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root again leaf
while read -r _ id type _; do
    case \$type in
    root) then=again digits=1 ;;
    again) then=leaf digits=400000 ;;
    *) then= ;;
    esac
    if [ -n "\$then" ]; then
        echo "\$id scope \$then : 0"
        for n in \$(seq 120); do printf "\$id wait g\$n leaf : \"%0\${digits}d\"\n" 0; done
        echo \$id end
    fi
    date +%s%3N >>"$top/ran"
    echo \$id done
done
END
narrow_link 32mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
idle=$(awk 'NR > 1 && $1 - last > most { most = $1 - last } { last = $1 } END { print most + 0 }' "$top/ran")
echo "no task ran for $idle ms"
((idle <= 5000))
