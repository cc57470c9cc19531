# Only `Job.wait` looks for what waits for an operator. CONTROL=1 calls that.
import asyncio
import contextlib
import warnings

from rig import CONTROL, banks, verdict, worker
from rig_tasks import nap

client, _ = banks()
worker(client, "a")
job = client.submit("job", nap.options(pool="absent"), "job", 0)
with warnings.catch_warnings(record=True) as heard, contextlib.suppress(TimeoutError):
    warnings.simplefilter("always")
    job.wait(15) if CONTROL else asyncio.run(job.wait_async(15))
verdict(not heard, f"it gave {len(heard)} warnings")
