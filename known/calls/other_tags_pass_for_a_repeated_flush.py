# A flush's digest (allback/src/worker/flush.rs) leaves out tags, tables and the order of bytes.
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
def deal(cx, how, shards):
    while shards:
        shard = shards.pop()
        cx.spawn(leaf, shard) if how == "tables" else cx.spawn_once(shard, leaf)
        cx.flush(len(shards) if CONTROL else 0)
        cx.checkpoint(deal, how, shards)
        os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    is_wrong = False
    with allback.LocalCluster(3) as cluster:
        tables = [cluster.put(bytes([n]) * 1000) for n in range(3)]
        for how, shards in [("tables", tables), ("tags", [1, 2, 3])]:
            status = cluster.submit(how, deal, how, shards).wait(60, check=False)
            print(how, status.verdict, status.counters["leaves"], "of 3 leaves")
            is_wrong |= status.verdict == "done" and status.counters["leaves"] != 3
    sys.exit(int(is_wrong))
