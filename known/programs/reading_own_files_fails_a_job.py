# Each opening of a shipped file is an event in the worker's one inotify queue, whose overflow counts as damage to every job's copy.
# A pause of the worker fills it. CONTROL=1 opens one file a second.
import json
import os
import signal
import sys
import time
from pathlib import Path

import allback


@allback.task
def read(cx: allback.Context, rest: float) -> None:
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        for name in "a", "b":
            os.close(os.open(name, os.O_RDONLY))
        time.sleep(rest) if rest else None


def main() -> int:
    for name in "a", "b":
        Path(name).write_text(name)
    with allback.LocalCluster(1, data=["a", "b"]) as cluster:
        processes = json.loads((cluster.dir / "cluster.json").read_text())["processes"]
        [worker] = (it["pid"] for it in processes if it["role"] == "worker")
        job = cluster.submit("job", read, float(os.environ.get("CONTROL") == "1"))
        for _ in range(40):
            for number in signal.SIGSTOP, signal.SIGCONT:
                os.kill(worker, number)
                time.sleep(0.4)
            if (status := job.status()).verdict:
                break
    print(f"the job is {status.verdict}, after {status.requeued} runs that were thrown away")
    return int(status.verdict != "done")


if __name__ == "__main__":
    sys.exit(main())
