#!/usr/bin/env python3
"""The main job on a fleet with narrow links, on one machine. The last line is its share of the slots' time, in percent.

    bench/rig.py target/release/allback SEED [--depth 550] [--kill-every 3] [--workload summed]

It takes two minutes and seven cores, and needs root, `ip`, `tc`, `unshare`, `nsenter` and a C compiler. All that it starts
is in namespaces of its own, and ends with it. Settings in the environment reach every node.

A machine is a network namespace with one worker of one slot, a cache, and a folder in memory. Time is not scaled, since
the runtime has constants in seconds: as in the slice, tasks take 43 ms, a chain must gain a level in 0.43 s, and 14 tables
are put a second. Tables are a fiftieth of the fleet's, and links so narrow that a save takes as long as there. Only TCP
between workers is limited, which is the tables' bytes. There are only eight failure domains, or the allowance for small
unsaved tables would cover a fifth of these.

Such a table would take no time to make, so rig.c slows that. It then takes 6.5% of all slots, against 0.3% on a fleet. So
it counts as work, and the job has that many fewer tasks.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

TASK_S, LEVEL_S, TABLES_PER_LEVEL, MEAN_MB = 0.043, 0.43, 6, 255
HOME = "/run/rig"
CHAIN_PARTS = ["total", "saving", "queueing", "making", "working", "reading"]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("binary", type=os.path.abspath)
parser.add_argument("seed", type=int)
parser.add_argument("--workload", choices=["search", "summed"], default="search")
parser.add_argument("--depth", type=int, default=180, help="the slice has 550")
parser.add_argument("--slots", type=int, default=192, help="machines that run tasks")
parser.add_argument("--machines", type=int, default=256, help="the others only save tables")
parser.add_argument("--banks", type=int, default=16, help="with only four, a chain could live in one, which no large fleet allows")
parser.add_argument("--replicas", type=int, default=1, help="of each bank; three need more cores")
parser.add_argument("--shrink", type=float, default=50, help="how many times smaller the tables are")
parser.add_argument("--mbit", type=float, default=22, help="each machine's link, each way")
parser.add_argument("--lasting-mbit", type=float, help="makes those that only save tables one failure domain, with such links, and the rest another")
parser.add_argument("--making", type=float, default=0.9, help="seconds to make a table of the mean size")
parser.add_argument("--kill-every", type=float, help="seconds between the deaths of machines, which do not return")
parser.add_argument("--kill-rack", type=float, help="the second at which all machines of one failure domain are killed")
parser.add_argument("--more", default="", help="further flags for the benchmark")
parser.add_argument("--logs", default=os.devnull, help="a file for all that the nodes print")
args = parser.parse_args()
MACHINES = range(args.machines)


def run(*command: str, stdin: str | None = None) -> None:
    subprocess.run(command, input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


def start(*command: str, **env: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(command, env=os.environ | env, stdout=log, stderr=log, start_new_session=True)


def inside(machine: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/m{machine}"]


def rack(machine: int) -> int:
    return int(machine // args.banks % 8)


def subnet(machine: int) -> str:
    return f"10.{128 + machine // 256}.{machine % 256}"


def is_lasting(machine: int) -> bool:
    return bool(args.lasting_mbit and machine >= args.slots)


def domain(machine: int) -> str:
    return "lasting" if is_lasting(machine) else "spot" if args.lasting_mbit else f"rack{rack(machine)}"


def narrow(machine: int, device: str) -> str:
    mbit = args.lasting_mbit if is_lasting(machine) else args.mbit
    between_workers = "match ip protocol 6 0xff match ip src 10.128.0.0/9 match ip dst 10.128.0.0/9"
    return f"""qdisc add dev {device} root handle 1: htb
        class add dev {device} parent 1: classid 1:1 htb rate {mbit}mbit burst 80k cburst 80k quantum 65000
        qdisc add dev {device} parent 1:1 bfifo limit {int(mbit * 50_000)}
        filter add dev {device} parent 1: protocol ip u32 {between_workers} flowid 1:1\n"""


def prepare_folders() -> None:
    for folder in "/run", "/dev/shm":
        run("mount", "-t", "tmpfs", "-o", "size=24g", "none", folder)
    os.mkdir(HOME)
    run("truncate", "-s", "1M", f"{HOME}/busy")
    constants = f"-DUS_PER_BYTE={args.making * args.shrink / MEAN_MB}", f"-DBEGAN_US={time.monotonic_ns() // 1000}"
    run("cc", "-O2", "-shared", "-fPIC", *constants, str(Path(__file__).with_suffix(".c")), "-o", f"{HOME}/preload.so")


def lay_network() -> None:
    """This namespace is the router, and has the banks and the client."""
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    links = (
        f"""netns add m{m}
        link add m{m} mtu 65000 type veth peer name eth0 mtu 65000 netns m{m}
        address add {subnet(m)}.1/24 dev m{m}
        link set m{m} up\n"""
        for m in MACHINES
    )
    run("ip", "-batch", "-", stdin="link set lo up\naddress add 10.0.0.1/32 dev lo\n" + "".join(links))
    run("tc", "-batch", "-", stdin="".join(narrow(m, f"m{m}") for m in MACHINES))
    for m in MACHINES:
        own = f"link set lo up\naddress add {subnet(m)}.2/24 dev eth0\nlink set eth0 up\nroute add default via {subnet(m)}.1\n"
        run(*inside(m), "ip", "-batch", "-", stdin=own)
        run(*inside(m), "tc", "-batch", "-", stdin=narrow(m, "eth0"))


def start_banks() -> None:
    run(args.binary, "credentials", f"{HOME}/credentials")
    replicas = [[f"10.0.0.1:{7400 + 3 * bank + seat}" for seat in range(args.replicas)] for bank in range(args.banks)]
    os.environ.update(ALLBACK_CREDENTIALS=f"{HOME}/credentials", ALLBACK_JOIN=",".join(replicas[0]))
    for bank, seats in enumerate(replicas):
        run(args.binary, "bank", "create", f"--dir={HOME}/b{bank}-0", f"--bank={bank}", f"--peers={','.join(seats)}")
        for seat, address in enumerate(seats):
            start(args.binary, "bank", f"--dir={HOME}/b{bank}-{seat}", f"--bank={bank}", f"--listen={address}", f"--domain=seat{seat}")


def start_worker(m: int) -> subprocess.Popen[bytes]:
    flags = ["--slots=1", "--cores=2"] if m < args.slots else ["--tables-only"]
    flags += [f"--bank={m % args.banks}", f"--dir={HOME}/m{m}", f"--listen={subnet(m)}.2:7501", f"--domain={domain(m)}"]
    flags += [f"--host-label=m{m}", f"--cache-name=m{m}", f"--memory-budget={int(4000 / args.shrink)}MB", "--connect-timeout=60s"]
    allocator = "background_thread:false,retain:false,oversize_threshold:1048576"
    return start(*inside(m), args.binary, "worker", *flags, LD_PRELOAD=f"{HOME}/preload.so", _RJEM_MALLOC_CONF=allocator)


def await_workers() -> None:
    status = [args.binary, "status", "--json", "--workers"]
    while subprocess.run(status, text=True, capture_output=True, check=False).stdout.count('"pid"') < args.machines:
        time.sleep(1)
    time.sleep(2)


def plan_deaths() -> dict[int, float]:
    """When each machine goes. Every seventh does, so that the banks take turns."""
    deaths = {m: args.kill_rack for m in MACHINES if args.kill_rack and rack(m) == args.seed % 8}
    if args.kill_every:
        victims = range(args.seed % 7, args.slots, 7)
        deaths |= {m: args.kill_every * n for n, m in enumerate(victims, 1)}
    return deaths


def search(work: float) -> Any:
    tables = TABLES_PER_LEVEL * args.depth
    flags = [f"--tasks={round((work - tables * args.making) / TASK_S)}", f"--depth={args.depth}", f"--tables={tables}"]
    flags += [f"--table-bytes={int(10e6 / args.shrink)}..{int(500e6 / args.shrink)}", f"--seed={args.seed}", *args.more.split()]
    command = [args.binary, "bench", args.workload, "--shuffle", "--blocking", "--task-ms=43", "--json", *flags]
    return json.loads(subprocess.run(command, text=True, stdout=subprocess.PIPE, stderr=log, check=False).stdout.splitlines()[-1])


def describe(report: Any, work: float) -> None:
    seconds, fenced = report["seconds"], sum(it["fenced"] for it in report["banks"])
    print(f"{report['verdict']} after {seconds:.1f} s, of which the slots need {work / args.slots:.1f}")
    print(f"{report['tasks']} tasks of {report['tasks_expected']}, {report['tasks_requeued']} requeued;", end=" ")
    print(f"{report['bytes_fetched'] / 1e6:.0f} MB fetched; {fenced} fenced; tables freed after {report['seconds_to_free']:.1f} s")
    busy = memoryview(Path(f"{HOME}/busy").read_bytes()).cast("q")
    tenths = [n for n, us in enumerate(busy) if us]
    print(f"slots were taken for {sum(busy) / 1e4 / seconds / args.slots:.1f}% of the time, late wake-ups included; for every 2 s:")
    print("   ", *(round(sum(busy[n : n + 20]) / 2e4 / args.slots) for n in range(tenths[0], tenths[-1] + 1, 20)))
    print("a chain's seconds:" + "".join(f"{part:>10}" for part in CHAIN_PARTS))
    for chain in report["chains"]:
        print(" " * 18 + "".join(f"{chain[part]:10.1f}" for part in CHAIN_PARTS))


def main() -> None:
    signal.signal(signal.SIGALRM, lambda *_: sys.exit("the run took too long"))
    signal.alarm(int(90 + 3 * LEVEL_S * args.depth))
    prepare_folders()
    lay_network()
    start_banks()
    workers = [start_worker(m) for m in MACHINES]
    await_workers()

    deaths, work = plan_deaths(), LEVEL_S * args.depth * args.slots
    for m, at in deaths.items():
        timer = threading.Timer(at, os.killpg, [workers[m].pid, signal.SIGKILL])
        timer.daemon = True
        timer.start()
    report = search(work)
    describe(report, work)
    if not report["correct"]:
        sys.exit(f"void: {report['problems']}")
    dead = sum(max(0, report["seconds"] - at) for m, at in deaths.items() if m < args.slots)
    print(f"{100 * work / (report['seconds'] * args.slots - dead):.1f}")


if "IN_RIG" not in os.environ:
    os.environ["IN_RIG"] = "1"
    namespaces = ["--pid", "--net", "--mount", "--ipc", "--fork", "--kill-child", "--mount-proc"]
    os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
with open(args.logs, "w") as log:
    main()
