# A replica reads and checks all of its snapshot and log before it serves, and after a power loss none of that is
# in memory. Here 160 MB of open scopes at 20 MB/s stand for gigabytes on a real disk.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 root leaf
while read -r _ id type _; do
    [ "$type" = leaf ] || printf "$id scope leaf : %01000000d\n$id spawn unknown : 0\n$id end\n" $(seq 20)
    echo $id done
done
END
cc -shared -fPIC -o "$top/slow.so" -xc - <<END || exit 2
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t room) {
    ssize_t len = syscall(SYS_read, fd, to, room);
    if (len > 1000000 && !access("$top/cold", F_OK)) usleep(len / 20);
    return len;
}
END
LD_PRELOAD=$top/slow.so up --banks 1 --replicas 1 --workers 1 --slots 1 -- "$ALLBACK" worker -- sh "$top/prover"
for n in $(seq 8); do "$ALLBACK" submit "large-$n" root >/dev/null || exit 2; done
for _ in $(seq 100); do (($(du -sm "$top/cluster/bank-0-0" | cut -f 1) >= 150)) && break; sleep 0.1; done
sleep 1 && touch "$top/cold" && kill -KILL "$(jq '.processes[0].pid' "$top/cluster/cluster.json")" || exit 2
began=$SECONDS
until timeout 5 "$ALLBACK" submit job leaf --wait >/dev/null 2>&1; do
    ((SECONDS - began < 6)) || { echo "no verdict after 5 s" && exit 1; }
    sleep 0.1
done
