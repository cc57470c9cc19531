# A save that a whole round waits for counts as one slot (worker/src/worker/glance.rs), so the job is called narrow.
. "$(dirname "$0")/../rig.sh"
cc -shared -fPIC -o "$top/sync.so" -xc - <<'END' || exit 2
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { usleep(300000); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { usleep(300000); return syscall(SYS_fdatasync, fd); }
END
cat >"$top/prover" <<'END'
echo allback 2 round put spread nap
while read -r _ n type _; do
    case $type in
    round) printf '%s\n' "$n scope spread : 0" "$n spawn put : 0" "$n end" ;;
    put) printf '%s put 20\n%020d' "$n" "$(date +%s%N)" && read -r _ && echo "$n emit tables=0 : 0" ;;
    spread) echo "$n scope round : 0" && for _ in $(seq 12); do echo "$n spawn nap : 0"; done && echo "$n end" ;;
    nap) sleep 0.3 ;;
    esac
    echo "$n done"
done
END
up --banks 1 --replicas 1 --workers 1 --slots 12 -- env LD_PRELOAD="$top/sync.so" "$ALLBACK" worker -- sh "$top/prover"
"$ALLBACK" submit job round 0 >/dev/null || exit 2
sleep 20
kind=$("$ALLBACK" explain job --json | jq -r .bottleneck.kind)
[ "$kind" = saving ] || { "$ALLBACK" explain job | head -1; [ "$kind" = narrow ] && exit 1; exit 2; }
