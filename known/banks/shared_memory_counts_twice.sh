# Each process's part (Pss) of a shared mapping is read at another moment, and the parts are added (allback/src/process/memory.rs).
# While forked children come and go, they add up to more than the mapping. So a prover of 150 MiB is killed for passing 200 MiB.
# CONTROL=1 makes the mapping private.
. "$(dirname "$0")/../rig.sh"
[ "${CONTROL:-}" = 1 ] && kind=PRIVATE || kind=SHARED
cat >"$top/prover.py" <<END
import mmap, os, sys, time
memory = mmap.mmap(-1, 150 << 20, mmap.MAP_$kind)
for at in range(0, len(memory), 4096):
    memory[at] = 1
print("allback 2 task instead")
for line in sys.stdin:
    _, n, kind, *_ = line.split()
    print(n, "limit inf instead : 0" if kind == "task" else "add replaced 1")
    end = time.time() + 45 * (kind == "task")
    while time.time() < end:
        for _ in range(8):
            os.fork() or os._exit(len(memory[::4096]) % 2)
        for _ in range(8):
            os.wait()
    print(n, "done")
END
export ALLBACK_JOIN=127.0.0.1:7400
"$ALLBACK" bank create --bank 0 --dir "$top/b" --peers $ALLBACK_JOIN >/dev/null || exit 2
"$ALLBACK" bank --bank 0 --dir "$top/b" --listen $ALLBACK_JOIN 2>/dev/null &
pids=$!
"$ALLBACK" worker --slots 1 --prover-memory 200MiB -- python3 -u "$top/prover.py" >/dev/null 2>&1 &
pids="$pids $!"
until_status .banks
ends 90 task 0 || exit 2
said=$("$ALLBACK" status job --json | jq -c '{verdict, counters}')
echo "$said"
[ "$said" = '{"verdict":"done","counters":{}}' ]
