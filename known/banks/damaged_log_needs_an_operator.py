# A damaged log needs no operator after a power loss. Unless its replica is restarted once more before the others are up.
# CONTROL=1: no second restart.
import os
import signal
import sys
import time

from rig import CONTROL, bank, bank_status, no_scene, run, until

a, b, c = bank(0, 3)
if (
    not until(
        lambda: sum(it["voter"] and it["healthy"] for it in bank_status().get("replicas", [])) == 3,
        30,
    )
    or run("submit", "job", "task", "1")[0]
):
    no_scene("no bank")
for it in a, b, c:
    it.kill()
# Moved folders have no restart tokens, as after a power loss.
for it in a, b, c:
    os.rename(it.dir, it.dir + "x")
    it.words[it.words.index(it.dir)] += "x"
    it.dir += "x"
os.remove(f"{a.dir}/end-of-log")
a.start()
if not until(lambda: "starts with no data" in a.log(), 10):
    no_scene("it has not found the damage")
time.sleep(1)
if not CONTROL:
    a.signal(signal.SIGINT)
    a.process.wait()
    a.start()
b.start(), c.start()
ok = until(lambda: run("status", "job", "--connect-timeout", "3s")[0] in (0, 5), 25)
print("the bank is back" if ok else "BUG: after 25 s: " + b.last_words())
sys.exit(not ok)
