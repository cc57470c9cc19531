"""`allback events` can have a table freed before one that contains it, if the outer one was never saved.

Lines of tasks hop between six workers of three banks, which are paused now and then. Each step puts a
table that contains the one before. About one table in 30,000 shows it.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time

if sys.argv[1:2] == ["prover"]:
    log = open(sys.argv[2], "a", buffering=1)
    ask = lambda line, data="": (
        sys.stdout.write(f"{line}\n{data}"),
        sys.stdout.flush(),
        sys.stdin.readline().split(),
    )[2]
    task = ask("allback 1 step")
    while task:
        held, left = int(task[2]), int(task[4])
        length = random.choice([64, 64, 3000, 20000, 20000, 150000])
        table = ask(f"put {length}{' tables=0' * held}", "x" * length)[1]
        if held:
            log.write(f"{ask(f'about {table}')[1]} {ask('about 0')[1]}\n")
        key = f" key={random.randrange(10**6)}" * (random.random() < 0.75)
        print(
            f"spawn step tables={table}{key} : {left - 1}" if left else f"emit tables={table} : 1"
        )
        task = ask("done")
    sys.exit()

ALLBACK = os.environ["ALLBACK"]
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    peers = [",".join(f"127.0.0.1:74{bank}{seat}" for seat in range(3)) for bank in range(3)]
    env, nodes = os.environ | dict(ALLBACK_JOIN=peers[0]), []
    run = lambda *args: subprocess.run(
        [ALLBACK, *map(str, args)], env=env, cwd=folder, capture_output=True
    )
    start = lambda *args, out=subprocess.DEVNULL: nodes.append(
        subprocess.Popen(
            [ALLBACK, *map(str, args)], env=env, cwd=folder, stdout=out, stderr=subprocess.DEVNULL
        )
    )
    try:
        for bank in range(3):
            run("bank", "create", "--dir", f"b{bank}0", "--bank", bank, "--peers", peers[bank])
            for seat in range(3):
                start(
                    "bank",
                    "--dir",
                    f"b{bank}{seat}",
                    "--bank",
                    bank,
                    "--listen",
                    f"127.0.0.1:74{bank}{seat}",
                    "--domain",
                    seat,
                )
        for i in range(6):
            start(
                "worker",
                "--bank",
                i % 3,
                "--dir",
                f"w{i}",
                "--domain",
                i,
                "--slots",
                4,
                "--cache-name",
                f"{os.getpid()}-{i}",
                "--",
                sys.executable,
                os.path.abspath(__file__),
                "prover",
                f"{folder}/puts",
            )
        time.sleep(3)
        start("events", "--follow", "--json", out=open(f"{folder}/events", "w"))
        end = time.time() + float(os.environ.get("SECONDS_OF_LOAD", 60))

        def jobs(lane):
            while time.time() < end:
                run("submit", lane, "step", random.choice([10, 30, 90]), "--wait")
                run("delete", lane)

        lanes = [threading.Thread(target=jobs, args=(f"lane-{i}",)) for i in range(8)]
        [lane.start() for lane in lanes]
        while time.time() < end:
            worker = random.choice(nodes[9:15])
            worker.send_signal(signal.SIGSTOP)
            time.sleep(random.choice([0.3, 1.2, 2.2]))
            worker.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0, 1))
        [lane.join() for lane in lanes]
        time.sleep(9)
    finally:
        [(node.kill(), node.wait()) for node in nodes]
    events = [json.loads(line) for line in open(f"{folder}/events") if line.endswith("\n")]
    freed = {
        event["table"]: event["unix_ms"] for event in events if event.get("event") == "table_freed"
    }
    pairs = [line.split() for line in open(f"{folder}/puts")]
early = [
    f"{inner} was freed {freed[outer] - freed[inner]} ms before {outer}, which contains it"
    for outer, inner in pairs
    if outer in freed and inner in freed and freed[outer] - freed[inner] > 500
]
print(
    f"{len(early)} of {len(pairs)} tables were freed early; {sum(event.get('event') == 'fenced' for event in events)} fences",
    *early[:5],
    sep="\n",
)
sys.exit(bool(early))
