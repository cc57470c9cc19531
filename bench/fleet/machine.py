#!/usr/bin/env python3
"""This machine's part in a run of the main job on a fleet. Start it on every machine, and give where.py their folders of records.

    machine.py banks   --host b3 --bank-hosts b0,b1,... --dir DIR --out RECORDS [--kill-leader-at UNIX-TIME]
    machine.py workers --host w7 --bank-hosts b0,b1,... --dir DIR --out RECORDS --workers 4 --bank 7 -- --memory-budget 4GB
    machine.py client  --bank-hosts b0,b1,... --out RECORDS --workers 4000 -- search --shuffle --blocking ...

`allback` must be on the PATH, and ALLBACK_CREDENTIALS set. What follows `--` goes to `allback worker` or `allback bench`. Banks and
workers run until they are stopped, and the client until the job's tables are freed.
"""

import argparse
import contextlib
import json
import os
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

STEPS_AND_SAVES = "warn,allback_workloads::search=debug,allback::node::identity::early=debug"
CPU = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
OF_MACHINE = [*CPU, "allback", "received_kb", "sent_kb", "read_kb", "written_kb", "disk_ms", "available_mb", "runs", "worked_ms"]
OF_CLUSTER = ["finished", "depth", "workers", "tasks_held", "tasks_surplus", "tables_live"]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("role", choices=["banks", "workers", "client"])
parser.add_argument("--host", help="the name by which others reach this machine")
parser.add_argument("--bank-hosts", type=lambda text: text.split(","), required=True)
parser.add_argument("--banks", type=int, default=16)
parser.add_argument("--bank", type=int, default=0, help="the one that this machine's workers join")
parser.add_argument("--dir", type=Path, default=Path(), help="an empty folder for banks' logs or workers' tables")
parser.add_argument("--out", type=Path, required=True, help="a folder for this machine's records")
parser.add_argument("--kill-leader-at", type=float, help="when the first bank's leader is killed; it is back in half a second")
parser.add_argument("--workers", type=int, default=1, help="how many this machine starts, with one slot each, or the client waits for")
parser.add_argument("more", nargs="*")
args = parser.parse_intermixed_args()


def seats(bank: int) -> list[str]:
    return [f"{args.bank_hosts[(3 * bank + seat) % len(args.bank_hosts)]}:{7400 + 3 * bank + seat}" for seat in range(3)]


def status() -> Any:
    return json.loads(subprocess.run(["allback", "status", "--json"], capture_output=True, check=False).stdout)


def background(work: Callable[..., object], *given: object) -> None:
    threading.Thread(target=work, args=given, daemon=True).start()


def keep_replica(bank: int, own: str) -> None:
    port = own.partition(":")[2]
    folder = [f"--dir={args.dir}/{port}", f"--bank={bank}"]
    if own == seats(bank)[0]:
        subprocess.run(["allback", "bank", "create", *folder, f"--peers={','.join(seats(bank))}"], stdout=log, stderr=log, check=True)
    kill_at = args.kill_leader_at if bank == 0 else None
    while True:
        replica = subprocess.Popen(["allback", "bank", *folder, f"--listen=0.0.0.0:{port}", f"--advertise={own}"], stdout=log, stderr=log)
        if kill_at:
            time.sleep(max(0, kill_at - time.time()))
            kill_at = None
            if status()["banks"][0]["leader"] == own:
                replica.kill()
                (args.out / "leader-killed").write_text(f"{time.time():.1f}\n")
        replica.wait()
        time.sleep(0.5)


def fields(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def own_ticks(stat: Path) -> int:
    with contextlib.suppress(OSError):
        name, _, rest = stat.read_text().rpartition(")")
        if name.endswith("(allback"):
            return sum(map(int, rest.split()[11:13]))
    return 0


def of_machine() -> list[int]:
    """Traffic is that of the busiest interface, and the disk's figures are those of the busiest device."""
    cpu = [int(it) for it in fields("/proc/stat")[0][1:9]]
    allback = sum(map(own_ticks, Path("/proc").glob("[0-9]*/stat")))
    net = max([int(it[1]) // 1000, int(it[9]) // 1000] for it in fields("/proc/net/dev")[2:] if it[0] != "lo:")
    disk = max(([int(it[5]) * 512 // 1000, int(it[9]) * 512 // 1000, int(it[12])] for it in fields("/proc/diskstats")), key=sum)
    rows = [row for meter in args.dir.glob("*/meter") for row in struct.iter_unpack("QQ48x", meter.read_bytes())]
    available = int(fields("/proc/meminfo")[2][1]) // 1000
    return [*cpu, allback, *net, *disk, available, sum(runs for runs, _ in rows), sum(ns for _, ns in rows) // 1_000_000]


def of_cluster() -> list[int]:
    cluster = status()
    [tally] = [job["tally"] for job in cluster["jobs"] if job["verdict"] is None]
    sums = [sum(bank[key] for bank in cluster["banks"]) for key in OF_CLUSTER[3:]]
    return [tally["finished"], tally["max_depth"], sum(len(bank["workers"]) for bank in cluster["banks"]), *sums]


def sample(name: str, columns: list[str], read: Callable[[], Iterable[int]], every: float) -> None:
    with open(args.out / name, "w", buffering=1) as file:
        print("time", *columns, sep=",", file=file)
        while True:
            # Before the job, or during a fault, there may be nothing to say.
            with contextlib.suppress(KeyError, OSError, ValueError):
                row = read()
                print(f"{time.time():.2f}", *row, sep=",", file=file)
            time.sleep(every - time.time() % every)


def count_workers() -> int:
    with contextlib.suppress(KeyError, ValueError):
        return sum(len(bank["workers"]) for bank in status()["banks"])
    return 0


def run_client() -> None:
    while (count := count_workers()) < args.workers:
        print(f"{count} workers have joined", file=log, flush=True)
        time.sleep(2)
    background(sample, "cluster.csv", OF_CLUSTER, of_cluster, 2)
    with open(args.out / "bench.json", "w") as report:
        subprocess.run(["allback", "bench", *args.more, "--json"], stdout=report, stderr=log, check=False)


def run_workers() -> None:
    (args.out / "slots").write_text(f"{args.workers}\n")
    flags = [f"--dir={args.dir}", "--listen=0.0.0.0:8000", f"--advertise={args.host}", f"--domain={args.host}", f"--host-label={args.host}"]
    flags += [f"--count={args.workers}", "--slots=1", f"--bank={args.bank}", "--connect-timeout=300s", f"--log={os.environ.get('ALLBACK_LOG', STEPS_AND_SAVES)}", "--log-format=json"]
    subprocess.run(["allback", "worker", *flags, *args.more], stdout=log, stderr=log, check=False)


def run_banks() -> None:
    for bank in range(args.banks):
        for own in seats(bank):
            if own.startswith(f"{args.host}:"):
                background(keep_replica, bank, own)
    threading.Event().wait()


os.environ["ALLBACK_JOIN"] = ",".join(seats(args.bank))
args.out.mkdir(parents=True, exist_ok=True)
with open(args.out / f"{args.role}.log", "a") as log:
    background(sample, f"{args.role}.csv", OF_MACHINE, of_machine, 1)
    {"banks": run_banks, "workers": run_workers, "client": run_client}[args.role]()
