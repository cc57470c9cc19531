# A bank spreads a capped job's permits over busy workers, so its tasks miss the slots that are kept for small jobs.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 huge long line
while read -r _ n type _ _ left; do
    case $type$left in
    huge*) for _ in $(seq 500); do echo "$n spawn long : 0"; done ;;
    long*) sleep 3 ;;
    line0) ;;
    line*) printf "$n %s\n" "scope line : 0" "spawn line : $((left - 1))" end ;;
    esac
    echo "$n done"
done
END
up --banks 1 --workers 6 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"
"$ALLBACK" submit huge huge 0 >/dev/null && sleep 5 || exit 2
for name in first second; do "$ALLBACK" submit $name line 10 --wait &>/dev/null || exit 2; done
"$ALLBACK" submit capped line 10 --max-slots 1 >/dev/null || exit 2
"$ALLBACK" wait capped --timeout 5s &>/dev/null
[ $? != 5 ] || { echo "no verdict after 5 s"; exit 1; }
