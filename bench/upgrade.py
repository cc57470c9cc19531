#!/usr/bin/env python3
"""For how long a live job pauses when its cluster is stopped and started, or when all replicas are killed.

    bench/upgrade.py --tasks 20000000 --tables 20000
    bench/upgrade.py --scopes 2000000 --kill

The job has a frontier that no worker takes, and one line of tasks that keeps running. The pause lasts from the start
of `allback stop`, or from the kill, until the bank has counted a task of that line which began after the restart.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from cluster import ALLBACK, Cluster, folder_bytes

FILLERS = 1000


def prove(flags: argparse.Namespace) -> None:
    """Speaks the provers' protocol."""
    print("allback 2 root fill tick", flush=True)
    padding = "x" * flags.bytes
    for line in sys.stdin:
        _, number, kind, _, _, argument = line.split()
        said = []
        if kind == "root":
            said = [f"spawn fill : {n}" for n in range(FILLERS)] + ["spawn tick : 0"]
        elif kind == "tick":
            time.sleep(0.01)
            said = [f"max ticked_ms {int(time.time() * 1000)}", "spawn tick : 0"]
        else:
            tables = max(1, flags.tables // FILLERS)
            for n in range(tables):
                print(f"{number} put 1000\n{f'{argument} {n}':1000}", end="", flush=True)
                sys.stdin.readline()
            said = [f"spawn later tables={n % tables} : {n} {padding}" for n in range(flags.tasks // FILLERS)]
            for n in range(flags.scopes // FILLERS):
                said += [f"scope later : {n} {padding}", f"spawn later : {n}", "end"]
            said.append("add filled 1")
        print("\n".join(f"{number} {words}" for words in [*said, "done"]), flush=True)


def wait_until(condition: Callable[[], bool]) -> None:
    began = time.monotonic()
    while not condition():
        if time.monotonic() > began + 600:
            raise TimeoutError
        time.sleep(0.05)


def counter(cluster: Cluster, name: str) -> int:
    try:
        return int(cluster.ask("status job")["counters"].get(name, 0))
    except RuntimeError:
        return 0


def measure(flags: argparse.Namespace, folder: Path) -> None:
    command = [ALLBACK, "up", "--dir", str(folder), "--tls", "--banks", "1", "--workers", "3", "--slots", "2"]
    command += ["--", ALLBACK, "worker", "--", sys.executable, os.path.abspath(__file__), "--prove", *sys.argv[1:]]
    up = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    try:
        wait_until((folder / "cluster.json").exists)
        cluster = Cluster(folder)
        cluster.ask("submit job root 0")
        wait_until(lambda: counter(cluster, "filled") == FILLERS)
        time.sleep(5)
        bank = cluster.ask("status")["banks"][0]
        print(f"{bank['tasks_surplus']} tasks, {bank['tables_live']} tables, {bank['frontier_bytes'] >> 20} MiB in memory, "
              f"{folder_bytes(folder / 'bank-0-0') >> 20} MiB in a replica's folder")
        began = time.time()
        if flags.kill:
            for replica in cluster.processes("bank"):
                os.kill(replica["pid"], signal.SIGKILL)
        else:
            cluster.ask("stop")
            up.wait()
            print(f"stopped in {time.time() - began:.2f} s")
            up = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        restarted = time.time()
        wait_until(lambda: counter(cluster, "ticked_ms") > restarted * 1000)
        print(f"paused for {time.time() - began:.2f} s")
    finally:
        up.kill()
        up.wait()
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tasks", type=int, default=0, help="how many wait, each with a reference to a table")
    parser.add_argument("--tables", type=int, default=FILLERS)
    parser.add_argument("--scopes", type=int, default=0, help="how many are open, each with one member that waits")
    parser.add_argument("--bytes", type=int, default=30, help="the size of a task or continuation")
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--prove", action="store_true", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if flags.prove:
        return prove(flags)
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as folder:
        measure(flags, Path(folder))


if __name__ == "__main__":
    main()
