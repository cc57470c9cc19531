# A bank feeds plain wide tasks before sticky ones, and stops at the first sticky task that has no room.
# CONTROL=1 has the wide task not sticky.
from rig import CONTROL, banks, need, runs, until, verdict, worker
from rig_tasks import fan

client, _ = banks()
for name in "ab":
    worker(client, name, slots=2)
client.with_job_options(owner="x").submit("many", fan, "many", 2000, 0.2, slots=2)
need(lambda: len(runs("many")) > 10)
job = client.with_job_options(owner="y").submit("one", fan, "one", 1, 0, int(not CONTROL), slots=2)
is_done = until(lambda: job.status().verdict, 20)
verdict(
    not is_done, f"the task has run {len(runs('one'))} times, beside {len(runs('many'))} others"
)
