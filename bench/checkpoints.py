"""Times a checkpoint through Rust, Python and a prover. See journal/checkpoints.md.

    cargo build --release --example checkpoints
    python bench/checkpoints.py target/release/examples/checkpoints [SECONDS]

With SECONDS, one task of that length has its worker stopped after 30% of it, and the next killed after 60%.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import allback


@allback.task
def steps(cx: allback.Context, left: int, seconds: float, size: int, state: object) -> None:
    for step in range(left, 0, -1):
        time.sleep(seconds)
        cx.add("sum", step)
        cx.checkpoint(steps, step - 1, seconds, size, cx.put(bytes(size)) if size else None)


def prove() -> None:
    print("allback 2 steps", flush=True)
    for line in sys.stdin:
        n, (left, seconds, size, _) = line.split()[1], json.loads(line.split(" : ")[1])
        for step in range(left, 0, -1):
            time.sleep(seconds)
            table = input(f"{n} put {size}\n" + "0" * size).split()[1] if size else ""
            rest = json.dumps([step - 1, seconds, size, None])
            input(f"{n} add sum {step}\n{n} checkpoint steps tables={table} : {rest}\n")
            if table:
                print(n, "drop", table)
        print(n, "done", flush=True)


def measure(language: str, worker: list[str], seconds: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        up = ["allback", "up", "--tls", "--banks=1", "--workers=4", "--dir", folder, "--", *worker]
        with subprocess.Popen(up, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                while not (file := Path(folder, "cluster.json")).exists():
                    assert cluster.poll() is None, "the cluster has not started"
                    time.sleep(0.1)
                about = json.loads(file.read_text())
                with allback.Client(about["join"], credentials=about["credentials"]) as client:
                    print(language, interrupt(client, seconds) if seconds else time_each(client))
            finally:
                cluster.terminate()


def time_each(client: allback.Client) -> dict[int, str]:
    times = {}
    for size in 0, 1000, 1_000_000:
        began = time.monotonic()
        status = client.submit_json(str(size), "steps", [500, 0, size, None]).wait()
        assert status.counters == {"sum": sum(range(501))}
        times[size] = f"{(time.monotonic() - began) / 500 * 1000:.2f} ms"
    return times


def interrupt(client: allback.Client, seconds: int) -> str:
    began, job = time.monotonic(), client.submit_json("long", "steps", [seconds, 1, 1000, None])
    for how in signal.SIGTERM, signal.SIGKILL:
        time.sleep(0.3 * seconds)
        [pid] = [it["pid"] for it in client.status()["banks"][0]["workers"] if it["tasks"]]
        os.kill(pid, how)
    assert job.wait().counters == {"sum": sum(range(seconds + 1))}
    return f"{time.monotonic() - began:.1f} s"


if __name__ == "__main__":
    if sys.argv[1] == "prove":
        prove()
    else:
        workers = {
            "Rust": [os.path.abspath(sys.argv[1])],
            "Python": ["allback", "worker", "--python", __file__],
            "prover": ["allback", "worker", "--", sys.executable, __file__, "prove"],
        }
        length = int(sys.argv[2]) if sys.argv[2:] else 0
        with ThreadPoolExecutor(3 if length else 1) as pool:
            list(pool.map(measure, workers, workers.values(), [length] * 3))
