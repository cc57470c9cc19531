# The limits let seen keys take 24,000 mappings, and lemmas and the frontier 32,768 each, but Linux allows 65,530. That needs tens of
# gigabytes, so here a library takes all but 200. More tasks on disk then end the replica, where they should fail a job. With LEFT=60000 they fit.
. "$(dirname "$0")/../rig.sh"
taken=$(($(cat /proc/sys/vm/max_map_count) - ${LEFT:-200}))
((taken < 2000000)) || exit 2
cc -shared -fPIC -o "$top/take.so" -xc - <<END || exit 2
#include <sys/mman.h>
__attribute__((constructor)) static void take(void) {
    char *pages = mmap(0, ${taken}L << 16, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (long n = 0; n < $taken; n += 2) mprotect(pages + (n << 16), 1 << 16, PROT_READ);
}
END
cat >"$top/prover" <<END
echo allback 2 more
while read -r _ id _ _ _ n; do
    if [ \$n = 0 ]; then touch "$top/grown"; else echo "\$id spawn more : \$((n - 1))"; fi
    yes "\$id spawn leaf : \$(printf %04000d 0)" | head -100
    echo \$id done
done
END
export ALLBACK_JOIN=127.0.0.1:7400
"$ALLBACK" bank create --bank 0 --dir "$top/b" --peers $ALLBACK_JOIN >/dev/null || exit 2
LD_PRELOAD=$top/take.so "$ALLBACK" bank --dir "$top/b" --frontier-mb 16 2>"$top/log" &
bank=$!
"$ALLBACK" worker --slots 1 -- sh "$top/prover" >/dev/null 2>&1 &
pids="$bank $!"
"$ALLBACK" submit job more 1000 >/dev/null || exit 2
for _ in $(seq 60); do
    sleep 1
    kill -0 $bank 2>/dev/null && [ ! -e "$top/grown" ] || break
done
grep -o "Cannot allocate memory" "$top/log" && exit 1
[ -e "$top/grown" ] || exit 2
