# Two clean-ups of one type fall due together. The descendants of one outgrow the bank, and the other's child is dropped with them.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root clean wild child last
while read -r _ id type rest; do
    [ \$type != clean ] || case \$rest in *wild*) type=wild ;; *) type=tame ;; esac
    case \$type in
    root) for it in wild tame; do echo "\$id object \$it clean : \"\$it\"" && read -r _; done ;;
    wild) [ -e "$top/tame" ] || sleep 1; for _ in \$(seq 50); do printf "\$id spawn wild : \"%0100000d\"\n" 0; done ;;
    tame) touch "$top/tame" && echo "\$id spawn child : 0" ;;
    child) until [ -e "$top/go" ]; do sleep 0.2; done && echo "\$id spawn last : 0" ;;
    last) touch "$top/last" ;;
    esac
    echo \$id done
done
END
one_bank 2 --copies 1 --frontier-mb 16 --frontier-disk-mb 0
"$ALLBACK" submit job root >/dev/null || exit 2
for _ in $(seq 60); do "$ALLBACK" events --json | grep -q cleanup_failed && break; sleep 1; done
touch "$top/go" && sleep 3
[ -e "$top/tame" ] || exit 2
[ -e "$top/last" ] || { echo "the child of the other clean-up never finished"; exit 1; }
