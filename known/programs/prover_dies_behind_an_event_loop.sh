# A prover crashes behind a filter that polls its input. The filter waits for the worker, and the worker for the prover.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 1 crash
read -r _ && exit 1
END
cat >"$top/filter" <<'END'
import os, select
while True:
    if select.select([0], [], [], 0.1)[0] and not os.write(1, os.read(0, 4096)):
        break
END
up --workers 1 --banks 1 -- "$ALLBACK" worker --slots 1 -- sh -c 'python "$0/filter" | sh "$0/prover"' "$top"
ends 15 crash 0
