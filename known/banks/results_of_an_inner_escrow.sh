# The results in an escrow that is inside an open one set out for their job's home only when it ends.
# With one disk no save can end. CONTROL=1 opens only the outer escrow, which sends its results ahead.
. "$(dirname "$0")/../rig.sh"
next=inner
[ "${CONTROL:-}" != 1 ] || next=fan
cat >"$top/prover" <<END
echo allback 2 root inner fan leaf
text=\$(head -c 10000 /dev/zero | tr '\0' x)
put() { echo \$id put 5000000 && head -c 5000000 /dev/zero && read -r _ table && echo "\$id spawn \$1 tables=\$table : 0"; }
while read -r _ id type _; do
    case \$type in
    root) put $next ;;
    inner) put fan ;;
    fan) seq -f "\$id spawn leaf tables=0 : %g" 2500 ;;
    leaf) echo "\$id emit : \"\$text\"" && date +%s%3N >>"$top/ran" ;;
    esac
    echo \$id done
done
END
narrow_link 20mbit
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
idle=$(($(date +%s%3N) - $(tail -n 1 "$top/ran")))
echo "no task ran for $idle ms"
((idle <= 5000))
