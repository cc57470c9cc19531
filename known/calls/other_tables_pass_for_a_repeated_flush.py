# A flush's digest (allback/src/worker/flush.rs) leaves out tables' ids and the order of bytes.
# So such other children under a spent name are dropped. CONTROL=1 gives each batch its own name.
import os
import signal
import sys

import allback

CONTROL = os.environ.get("CONTROL") == "1"


@allback.task
def leaf(cx, table=None):
    cx.add("leaves")


@allback.task
def deal(cx, shards):
    while shards:
        shard = shards.pop()
        cx.spawn(leaf, shard)
        cx.flush(len(shards) if CONTROL else 0)
        cx.checkpoint(deal, shards)
        os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    with allback.LocalCluster(3) as cluster:
        tables = [cluster.put(bytes([n]) * 1000) for n in range(3)]
        status = cluster.submit("job", deal, tables).wait(60, check=False)
    print(status.verdict, status.counters["leaves"], "of 3 leaves")
    sys.exit(int(status.verdict == "done" and status.counters["leaves"] != 3))
