# A shipped task's forked child drops a writer, which the task then puts.
. "$(dirname "$0")/../rig.sh"
cat >"$top/work.py" <<'END'
import os, allback

@allback.task
def fork(cx):
    writer = cx.writer()
    if not (child := os.fork()):
        del writer
        os._exit(0)
    os.waitpid(child, 0)
    cx.put(writer)
END
up --workers 1 --banks 1 --allow-programs
said=$("$ALLBACK" submit job fork '[]' --program "$top/work.py" --wait 2>&1) && exit 0
grep FileNotFoundError <<<"$said" && exit 1
exit 2
