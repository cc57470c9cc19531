# An object's store is down for a few seconds just as the object is freed. Its clean-up is given up, and the object stays for good.
# A task's tries span as long as its job has run, and a clean-up's job begins with it. CONTROL=1 leaves out the outage.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 make clean
while read -r _ id type _; do
    if [ \$type = make ]; then
        echo "\$id object somewhere clean : 0" && read -r _ && touch "$top/object"
    elif [ -e "$top/down" ]; then
        touch "$top/tried" && echo "\$id error : the store is down" && continue
    else
        touch "$top/tried" && rm -f "$top/object"
    fi
    echo \$id done
done
END
[ "${CONTROL:-}" = 1 ] || touch "$top/down"
one_bank 2 --copies 1
ends 60 make 0 || exit 2
for _ in $(seq 600); do [ -e "$top/tried" ] && break; sleep 0.1; done
[ -e "$top/tried" ] || exit 2
sleep 5 && rm -f "$top/down"
for _ in $(seq 30); do [ -e "$top/object" ] || exit 0; sleep 1; done
"$ALLBACK" events --json | grep -q cleanup_failed || exit 2
echo "the object is still there, 30 s after an outage of 5 s"
exit 1
