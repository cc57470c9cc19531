# `Checkpoints::in_pool_of` takes a pool that the worker is not in for `default`.
# CONTROL=1 takes one checkpoint.
from rig import CONTROL, banks, runs, verdict, worker
from rig_tasks import move_on

client, _ = banks()
for pool in "default", "first", "second":
    worker(client, pool, f"--pool={pool}")
client.run(move_on.options(pool="first"), "second", 2 - CONTROL)
[(machine, _)] = runs("rest")
verdict(machine != "second", f"the rest ran in the pool {machine}")
