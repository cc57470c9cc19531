# A worker whose disks have been quick so far lets a put of up to 2.25 MiB return, and the verdict then waits for the disks.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<END
echo allback 2 root
while read -r _ id _; do
    printf "\$id put 2000000\n%02000000d" 1
    read -r _ first
    sleep 1 && touch "$top/slow"
    printf "\$id put 2000000\n%02000000d" 0
    read -r _ table
    echo "\$id emit tables=\$table : 1"
    date +%s%3N >"$top/ended"
    echo \$id done
done
END
cc -shared -fPIC -o "$top/slow.so" -xc - <<END || exit 2
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t len, off_t at) {
    if (access("$top/slow", F_OK) == 0) usleep(4 * len);
    return syscall(SYS_pwrite64, fd, from, len, at);
}
END
up --banks 1 --replicas 1 --workers 1 --slots 1 -- env LD_PRELOAD="$top/slow.so" "$ALLBACK" worker -- sh "$top/prover"
"$ALLBACK" submit job root >/dev/null && "$ALLBACK" wait job --timeout 100s >/dev/null || exit 2
late=$(($(date +%s%3N) - $(cat "$top/ended")))
echo "the verdict came $late ms after the task had ended"
((late <= 5000))
