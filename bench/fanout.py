#!/usr/bin/env python3
"""What a queued task costs each replica in resident memory, when one task spawns ten million.

The first run is left alone, and gives the peak. In the second the workers are frozen once the tasks are queued, so that
the queue stands still and what was only passing through has been given back. Both include the payload, of 10 bytes.

    bench/fanout.py [TASKS]
"""

import json
import os
import signal
import sys
import time

from cluster import answer, memory_bytes, up

SETTLE_S = 15


def queued(cluster):
    return cluster.ask("status")["banks"][0]["tasks_surplus"]


def run(tasks, freeze):
    with up("--workers 8 --banks 1") as cluster:
        replicas = [p["pid"] for p in cluster.processes("bank")]
        idle = [memory_bytes(pid) for pid in replicas]

        def per_task(field, count):
            return [round((memory_bytes(pid, field) - before) / count) for pid, before in zip(replicas, idle)]

        job, figures = cluster.start(f"bench fanout --tasks {tasks}"), {}
        if freeze:
            while queued(cluster) < tasks * 0.8 and job.poll() is None:
                time.sleep(0.02)
            workers = [p["pid"] for p in cluster.processes("worker")]
            for pid in workers:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(SETTLE_S)
            figures = {"queued": queued(cluster)}
            figures["settled_bytes_per_task"] = per_task("VmRSS", figures["queued"])
            for pid in workers:
                os.kill(pid, signal.SIGCONT)
        report = answer(job)
        if not freeze:
            figures = {"seconds": round(report["seconds"], 1), "fenced": report["banks"][0]["fenced"],
                       "peak_bytes_per_task": per_task("VmHWM", tasks)}
        print(json.dumps(figures | {"correct": report["correct"]}), flush=True)


for freeze in False, True:
    run(int(sys.argv[1]) if sys.argv[1:] else 10_000_000, freeze)
