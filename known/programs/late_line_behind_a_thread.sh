# If a thread reads ahead for a prover, a stray line that comes after `done` is taken for the next task's answer.
# Here a second `done` ends the next task, and the job is done without that task's count.
allback=$ALLBACK && dir=$(mktemp -d) || exit 2
cat >"$dir/prover.py" <<'END'
import queue, sys, threading, time
lines = queue.Queue()
threading.Thread(target=lambda: [*map(lines.put, sys.stdin)], daemon=True).start()
print("allback 1 root leaf")
while line := lines.get():
    if "root" in line:
        print("spawn leaf :\ndone")
    time.sleep(0.5)
    print("done" if "root" in line else "add leaves 1\ndone")
END
"$allback" up --dir "$dir/c" --workers 1 --banks 1 --slots 1 -- "$allback" worker -- python3 -u "$dir/prover.py" >/dev/null 2>&1 &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
for _ in $(seq 300); do [ -f "$dir/c/cluster.json" ] && break; sleep 0.1; done
source "$dir/c/env" || exit 2
said=$(timeout 30 "$allback" submit job root --wait 2>&1)
echo "$said"
! grep -q ': done' <<<"$said" || grep -q 'leaves  *1' <<<"$said"
