# One job's readers wait for a table whose copies are away, and take every place out of a slot. Another job
# flushes a child with an empty table, whose save takes 5 s. It should end, but each run is handed back after 3 s.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 1 make read flusher child
while read -r _ type _; do
    case \$type in
    make)
        printf 'put 300000\n%0300000d' 0 && read -r _
        for _ in \$(seq 20); do echo 'spawn read tables=0 : 0'; done ;;
    read) echo 'map 0' && read -r _ ;;
    flusher)
        echo >>"$top/runs" && echo 'put 0' && read -r _
        echo 'spawn child tables=0 : 0' && echo 'flush 0' && read -r _ ;;
    esac
    echo done
done
END
sed '1s/.*/echo allback 1 make/' "$top/prover" >"$top/maker"
cc -shared -fPIC -o "$top/sync.so" -xc - <<END || exit 2
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { if (!access("$top/slow", F_OK)) usleep(2500000); }
int fsync(int fd) { stall(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { stall(); return syscall(SYS_fdatasync, fd); }
END
export ALLBACK_JOIN=127.0.0.1:7400
"$ALLBACK" bank create --bank 0 --dir "$top/b" --peers $ALLBACK_JOIN >/dev/null || exit 2
"$ALLBACK" bank --bank 0 --copies 1 --dir "$top/b" --listen $ALLBACK_JOIN 2>/dev/null &
pids="$pids $!"
"$ALLBACK" worker --dir "$top/away" --cache-name away -- sh "$top/maker" >/dev/null 2>&1 &
away=$! pids="$pids $!"
"$ALLBACK" submit readers make >/dev/null || exit 2
until_status '.waits | tostring | contains("`read`")'
kill $away && wait $away
LD_PRELOAD=$top/sync.so "$ALLBACK" worker --dir "$top/w" --slots 4 -- sh "$top/prover" >/dev/null 2>&1 &
pids="$pids $!"
"$ALLBACK" submit warm child --wait >/dev/null || exit 2
sleep 12
touch "$top/slow"
ends 30 flusher null || { echo "it has run $(wc -l <"$top/runs") times, and has no verdict"; exit 1; }
