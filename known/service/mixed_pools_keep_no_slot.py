# Workers of one slot that differ in their pools are groups of one, for which no slot is kept.
# CONTROL=1 gives both the same pools.
import statistics
import time

from rig import CONTROL, banks, verdict, worker
from rig_tasks import fan, nap

client, _ = banks()
worker(client, "a", "--pool=default,gpu" if CONTROL else "--pool=default")
worker(client, "b", "--pool=default,gpu")
client.with_job_options(owner="x").submit("large", fan, "large", 100, 6)
waits = []
for _ in range(6):
    time.sleep(1)
    began = time.monotonic()
    client.with_job_options(owner="y").run(nap, "small", 0)
    waits.append(round(time.monotonic() - began, 1))
verdict(statistics.median(waits[2:]) > 1, f"empty jobs took {waits} s")
