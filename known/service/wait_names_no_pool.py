# Only the spawner's bank is told the name of a task's pool, so another blames the task's shape.
# CONTROL=1 has one bank.
import time

from rig import CONTROL, banks, need, verdict, worker
from rig_tasks import unique

client, _ = banks(2 - CONTROL)
for bank in range(2 - CONTROL):
    worker(client, f"w{bank}", f"--bank={bank}")
client.submit("job", unique, "absent")
need(lambda: client.status()["waits"])
time.sleep(3)
waits = [str(it) for it in client.status()["waits"]]
verdict(any("absent" not in it for it in waits), f"the waits are {waits}")
