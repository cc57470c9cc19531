#!/usr/bin/env bash
# The buffers that a worker keeps after a large put count toward --task-memory, and a small task is blamed.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover.py" <<'END'
import sys

heard, said, MIB = sys.stdin.buffer, sys.stdout.buffer, 1 << 20
print("allback 2 put read", flush=True)
for line in heard:
    _, id, type, *_ = line.decode().split()
    if type == "put":
        print(id, "put", 200 * MIB, flush=True)
        said.writelines(bytes([n]) * MIB for n in range(200))
        said.flush()
        heard.readline()
        print(id, "spawn read tables=0 : 1")
    for n in range(200 * (type == "read")):
        print(id, "read 0", n * MIB, MIB, flush=True)
        heard.readline(), heard.read(MIB + 1)
    print(id, "done", flush=True)
END
export ALLBACK_TASK_MEMORY=64MiB
up --workers 1 --banks 1 --slots 2 --memory-budget 500MiB -- "$ALLBACK" worker -- python3 "$top/prover.py"
ends 60 put 0 || exit 2
! "$ALLBACK" status job | grep "does not fit"
