# Sticky queues are placed anew for a newcomer of their own bank, but not when another bank's route opens.
# CONTROL=1 has the newcomer at the same bank.
import time

from rig import CONTROL, banks, need, runs, verdict, worker
from rig_tasks import fan

client, _ = banks(2)
worker(client, "a", "--bank=0")
old = client.submit("old", fan, "any", 600, 0.05, keys=16)
need(lambda: runs("any"))
worker(client, "b", f"--bank={int(not CONTROL)}")
time.sleep(3)
began = time.time()
client.submit("new", fan, "any", 32, 0, keys=16)
old.wait(90)
places = set(runs("any", began))
verdict(len(places) > 16, f"16 keys ran in {len(places)} places")
