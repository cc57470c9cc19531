#!/usr/bin/env python3
"""Gives notice to machines that hold full-size tables, destroys them when it ends, and says what was lost.

    bench/notice.py target/release/allback FOLDER [--machines 9] [--leaving 3] [--notice 30] [--gbit 1]

Each machine is a network namespace with a worker, and each that leaves is replaced. It needs root, `ip`, `tc`, `unshare` and
`nsenter`, and up to six times the tables' bytes in FOLDER. All that it starts is in namespaces of its own, and ends with it.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from typing import Any

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("binary", type=os.path.abspath)
parser.add_argument("folder", type=os.path.abspath)
parser.add_argument("--machines", type=int, default=9)
parser.add_argument("--leaving", type=int, default=3)
parser.add_argument("--notice", type=float, default=30, help="seconds")
parser.add_argument("--gbit", type=float, default=1, help="each machine's link, each way, from the notice on")
parser.add_argument("--tables", type=int, default=4)
parser.add_argument("--seed", type=int, default=1)
args = parser.parse_args()


def run(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def start(*command: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def start_machine(m: int) -> subprocess.Popen[bytes]:
    run(f"ip netns add m{m} && ip link add m{m} mtu 65000 type veth peer name eth0 mtu 65000 netns m{m}")
    run(f"ip address add 10.1.{m}.1/24 dev m{m} && ip link set m{m} up && ip -n m{m} address add 10.1.{m}.2/24 dev eth0")
    run(f"ip -n m{m} link set lo up && ip -n m{m} link set eth0 up && ip -n m{m} route add default via 10.1.{m}.1")
    flags = [f"--dir=m{m}", f"--listen=10.1.{m}.2:7501", f"--domain=m{m}", f"--host-label=m{m}", f"--cache-name=m{m}"]
    flags += [f"--drain-timeout={args.notice}s", "--slots=1", "--cores=2", "--memory-budget=600MB"]
    return start("nsenter", f"--net=/run/netns/m{m}", args.binary, "worker", *flags)


def narrow(m: int) -> None:
    for tc in f"tc qdisc add dev m{m}", f"tc -n m{m} qdisc add dev eth0":
        run(f"{tc} root tbf rate {args.gbit}gbit burst 1m latency 20ms")


def bank() -> Any:
    while True:
        status = subprocess.run([args.binary, "status", "--json"], capture_output=True, check=False)
        if status.returncode == 0 and (banks := json.loads(status.stdout)["banks"]):
            return banks[0]


def main() -> None:
    run("mount -t tmpfs none /run && mount -t tmpfs none /dev/shm && echo 1 > /proc/sys/net/ipv4/ip_forward")
    run("ip link set lo up && ip address add 10.0.0.1/32 dev lo")
    run(f"{args.binary} credentials credentials")
    os.environ.update(ALLBACK_CREDENTIALS="credentials", ALLBACK_JOIN="10.0.0.1:7400")
    run(f"{args.binary} bank create --dir bank --peers 10.0.0.1:7400")
    start(args.binary, "bank", "--dir=bank", "--listen=10.0.0.1:7400")
    workers = [start_machine(m) for m in range(args.machines)]
    while len(bank()["workers"]) < args.machines:
        time.sleep(0.2)
    # Its tasks look up a few bytes each, and hold the tables for longer than this runs.
    library = [f"--tables={args.tables}", "--table-bytes=10MB..500MB", "--tasks=100000", "--task-ms=1000", f"--seed={args.seed}"]
    start(args.binary, "bench", "library", "--join=10.0.0.1:7400", *library)
    while (before := bank())["totals"]["tasks_logged"] < 20 or before["tables_live"] < args.tables:
        time.sleep(0.2)
    time.sleep(3)

    before = bank()
    saved = {it["host"]: it["usage"]["saved_bytes"] for it in before["workers"]}
    leaving = sorted(range(args.machines), key=lambda m: -saved[f"m{m}"])[: args.leaving]
    workers += [start_machine(args.machines + n) for n in range(args.leaving)]
    for m in range(len(workers)):
        narrow(m)
    began, left = time.monotonic(), dict[int, float]()
    for m in leaving:
        workers[m].terminate()
    while len(left) < len(leaving) and (now := time.monotonic() - began) < args.notice:
        left |= {m: now for m in leaving if m not in left and workers[m].poll() == 0}
        time.sleep(0.05)
    for m in leaving:
        workers[m].kill()
    print(f"{args.tables} tables of {before['table_bytes'] / 1e6:.0f} MB")
    for m in leaving:
        held = saved[f"m{m}"]
        end = f"left after {left[m]:.1f} s" if m in left else "was still there"
        print(f"a machine with {held / 1e6:.0f} MB, which its link takes {held * 8e-9 / args.gbit:.1f} s to send, {end}")
    time.sleep(9)  # For the fence, and the next count.
    print(f"{bank()['tables_lost']} tables are lost")


if "IN_RIG" in os.environ:
    main()
else:
    home = tempfile.mkdtemp(dir=args.folder)
    inside = ["unshare", "--pid", "--net", "--mount", "--ipc", "--fork", "--kill-child", "--mount-proc"]
    try:
        again = [sys.executable, os.path.abspath(__file__), args.binary, *sys.argv[2:]]
        subprocess.run([*inside, *again], cwd=home, env=os.environ | {"IN_RIG": "1"}, timeout=300, check=True)
    finally:
        shutil.rmtree(home)
