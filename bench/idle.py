#!/usr/bin/env python3
"""How long a cluster of many workers takes to start, and how much memory each then has resident.

    bench/idle.py [WORKERS]
"""

import json
import statistics
import sys
import time

from cluster import memory_bytes, up


def main(workers=4000):
    start = time.monotonic()
    with up(f"--workers {workers} --slots 1") as cluster:
        seconds = time.monotonic() - start
        time.sleep(10)
        resident = [memory_bytes(p["pid"]) / 1e6 for p in cluster.processes("worker")]
        banks = cluster.ask("status")["banks"]
        print(json.dumps({
            "workers": len(resident),
            "banks": len(banks),
            "seconds_to_join": round(seconds, 1),
            "resident_mb": {"median": round(statistics.median(resident), 1), "max": round(max(resident), 1)},
            "fenced": sum(bank["totals"]["fenced"] for bank in banks),
        }))


if __name__ == "__main__":
    main(*sys.argv[1:])
