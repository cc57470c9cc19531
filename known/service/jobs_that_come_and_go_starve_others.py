# `FairShare` forgets a job that has no task on the worker, and lets it return at `level`. Two such jobs keep that from rising.
# CONTROL=1 has only one of them.
import time

from rig import CONTROL, banks, runs, until, verdict, worker
from rig_tasks import fan, line

client, _ = banks()
worker(client, "a")
for key in range(1 if CONTROL else 2):
    client.with_job_options(owner=f"x{key}").submit(f"line{key}", line, key)
time.sleep(2)
job = client.with_job_options(owner="y").submit("job", fan, "own", 6, 0.6, keys=1)
is_done = until(lambda: job.status().verdict, 30)
verdict(not is_done, f"the third owner has begun {len(runs('own'))} of 6 tasks")
