#!/usr/bin/env python3
"""Starts the banks and a crowd of workers in the same second, with the first bank ahead of the others and short of
processor time. Prints how many workers each bank has, and how many were fenced.

    taskset -c 0-3 bench/crowd.py --workers 600 --banks 8

The first bank has the first core, which it shares with `--spinners` busy loops. All else has the other cores.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from cluster import ALLBACK


def replicas(bank: int) -> list[str]:
    return [f"127.0.0.1:{7400 + 3 * bank + seat}" for seat in range(3)]


def tell(folder: Path, banks: int, seconds: float) -> None:
    """Reads the logs, since the cluster may be in no state to answer."""
    homes, fences, lost = Counter[int](), 0, 0
    for path in folder.glob("worker*.log"):
        log = path.read_text()
        _, *joins = re.split(r"joined worker=w(\d+)\.", log)
        if joins and not re.search("cannot reach|fenced|moving", joins[-1]):
            homes[int(joins[-2])] += 1
        lost += log.count("cannot reach")
    for path in folder.glob("bank*.log"):
        fences += path.read_text().count("fencing a worker")
    counts = [homes[bank] for bank in range(banks)]
    print(
        f"{seconds:3.0f} s: {sum(counts)} untroubled, at {counts}; {fences} fences, {lost} warnings",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=600)
    parser.add_argument("--banks", type=int, default=8)
    parser.add_argument("--spinners", type=int, default=20)
    parser.add_argument(
        "--head-start",
        type=float,
        default=5,
        help="seconds until the other banks start",
    )
    parser.add_argument("--seconds", type=float, default=45)
    options = parser.parse_args()
    slow, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    join, processes = ["--join", ",".join(replicas(0))], []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary:
        folder = Path(temporary)
        subprocess.run(
            [ALLBACK, "credentials", folder / "keys"], check=True, capture_output=True
        )

        def start(name: str, *command: str | Path, is_slow: bool = False) -> None:
            cores = ["taskset", "-c", str(slow)] if is_slow else []
            with (folder / f"{name}.log").open("w") as log:
                keys = (
                    folder
                    / "keys"
                    / ("replica" if name.startswith("bank") else "worker")
                )
                variables = {**os.environ, "ALLBACK_CREDENTIALS": str(keys)}
                processes.append(
                    subprocess.Popen(
                        [*cores, *command], stdout=log, stderr=log, env=variables
                    )
                )

        def start_bank(bank: int) -> None:
            number, peers = f"--bank={bank}", "--peers=" + ",".join(replicas(bank))
            create = [
                ALLBACK,
                "bank",
                "create",
                number,
                peers,
                f"--dir={folder}/bank{bank}-0",
            ]
            subprocess.run(create, check=True, capture_output=True)
            for seat, address in enumerate(replicas(bank)):
                name, first = f"bank{bank}-{seat}", join if bank else []
                place = [
                    f"--dir={folder / name}",
                    f"--listen={address}",
                    f"--domain={seat}",
                ]
                start(name, ALLBACK, "bank", number, *place, *first, is_slow=bank == 0)

        try:
            for nth in range(options.workers):
                start(
                    f"worker{nth}",
                    "nice",
                    ALLBACK,
                    "worker",
                    *join,
                    "--slots=1",
                    "--connect-timeout=10m",
                    f"--dir={folder}/worker{nth}",
                )
            for nth in range(options.spinners):
                start(f"spinner{nth}", "sh", "-c", "while :; do :; done", is_slow=True)
            began = time.monotonic()
            start_bank(0)
            time.sleep(options.head_start)
            for bank in range(1, options.banks):
                start_bank(bank)
            while (seconds := time.monotonic() - began) < options.seconds:
                tell(folder, options.banks, seconds)
                time.sleep(3)
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.wait()


if __name__ == "__main__":
    main()
