# A bank's turns for wide tasks go by count, so the owner of the longer ones has nearly all the time.
# CONTROL=1 has them take one slot.
import time

from rig import CONTROL, banks, runs, verdict, worker
from rig_tasks import fan

client, _ = banks()
worker(client, "a", slots=2)
for owner, seconds in ("long", 0.8), ("short", 0.04):
    client.with_job_options(owner=owner).submit(owner, fan, owner, 3000, seconds, slots=2 - CONTROL)
began = time.time() + 4
time.sleep(16)
long, short = 0.8 * len(runs("long", began)), 0.04 * len(runs("short", began))
verdict(short < long / 7, f"the owners had {long:.1f} and {short:.1f} s")
