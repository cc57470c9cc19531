# `View::can_keep` counts a draining worker as a seat, so the bank keeps its only usable slot for small jobs.
# CONTROL=1 kills that worker instead.
import time

from rig import CONTROL, banks, need, runs, verdict, worker
from rig_tasks import fan, nap

client, _ = banks()
workers = {name: worker(client, name) for name in "ab"}
held = client.with_job_options(owner="z").submit("held", nap, "held", 600)
need(lambda: runs("held"))
client.with_job_options(owner="x").submit("large", fan, "large", 2000, 0.2)
time.sleep(4)
leaver = workers[runs("held")[0][0]]
if CONTROL:
    held.cancel()
    leaver.kill()
else:
    leaver.terminate()
began = time.time() + 5
for n in range(20):
    client.with_job_options(owner="y").submit(f"small{n}", nap, "small", 0)
    time.sleep(1)
busy = 0.2 * len(runs("large", began))
verdict(busy < 4, f"the large job had {busy:.1f} of 15 s")
