# After a restore, a bank takes no callers until the first has told it the cluster's id, and gives
# them no reason (bank/src/server/admission.rs). CONTROL=1: a restart without a restore.
import os

from rig import CONTROL, create, has, need, no_scene, replica, run, seats, top, until, verdict

create(0, 1)
create(1, 1)
banks = [replica(0, 0), replica(1, 0)]
need(lambda: has(2), "two banks")
run("stop")[0] == 0 or no_scene("the stop")
for it in banks:
    it.wait()
if not CONTROL:
    os.rename(f"{top}/data", f"{top}/backup")
    run("restore", "backup", "--dir", "data", "--name", "monday")[0] == 0 or no_scene("a restore")
replica(1, 0)
words = "status", "--join", f"{seats(0, 1)},{seats(1, 1)}", "--connect-timeout", "5s"
is_named = until(lambda: "bank 0" in "".join(run(*words)[1:]), 15)
verdict(not is_named, "`status` " + ("names" if is_named else "does not name") + " the first bank")
