# A table that waits for room, inside one that went to another worker as a stub, goes on waiting after its job is cancelled.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover.py" <<'P'
import sys
def ask(line, data=""):
    print(line, data, sep="\n", end="", flush=True)
    return sys.stdin.readline().split()
task = ask("allback 1 step")
while task:
    if left := int(task[4]):
        inner = ask("put 2000000", "x" * 2000000)[1]
        outer = ask(f"put 100000 tables={inner}", "x" * 100000)[1]
        print(f"spawn step tables={outer} key={left} : {left - 1}")
    else:
        print("emit tables=0 : 1")
    task = ask("done")
P
ALLBACK_DISK_BUDGET=1000000 up --banks 1 --workers 3 --slots 2 -- "$ALLBACK" worker -- python3 "$top/prover.py"
waits() { "$ALLBACK" status | grep -q operator; }
"$ALLBACK" submit job step 3 >/dev/null || exit 2
for _ in $(seq 60); do waits && break; sleep 0.5; done
waits && "$ALLBACK" cancel job >/dev/null || exit 2
for _ in $(seq 30); do waits || exit 0; sleep 1; done
echo "a put still waits for room 30 s after the cancel"
exit 1
