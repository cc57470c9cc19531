# Twelve runs each put two tables, and the disks have room for those of one.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import os, allback

@allback.task
def wrap(cx):
    cx.put(os.urandom(2_400_000), [cx.put(os.urandom(2_000_000))])

@allback.task
def crowd(cx):
    for key in range(12):
        cx.spawn(wrap.options(key=key))
END
export ALLBACK_DISK_BUDGET=4500000 ALLBACK_PYTHON=python
up --banks 1 --workers 3 --slots 2 -- "$ALLBACK" worker --python "$top/work.py"
ends 30 crowd '[]'
