# With two domains, a put whose third machine is full is confirmed with all its copies on two machines, since
# `Redundancy` knows only of domains. The loss of those two loses it, though the bank has five replicas.
import os
import time

import allback
from rig import (
    CONTROL,
    create,
    has,
    need,
    replica,
    run,
    start,
    status,
    top,
    verdict,
)

create(0, 5)
for n in range(5):
    replica(0, n)
workers = {}
for n, (machine, zone) in enumerate(
    [(1, "a"), (1, "a"), (2, "b"), (2, "b"), (3, "b"), (3, "b")]
):
    full = ["--disk-budget", "1MiB"] * (machine == 3 and not CONTROL)
    flags = [
        "--dir",
        f"{top}/w{n}",
        "--domain",
        zone,
        "--listen",
        f"127.0.1.{machine}:{7500 + n}",
        "--cache-name",
        n,
    ]
    it = start(
        f"w{n}",
        "allback",
        "worker",
        *flags,
        *full,
        "--slots",
        1,
        "--host-label",
        f"m{machine}",
    )
    workers.setdefault(machine, []).append(it)
need(lambda: has(5, 6), "a cluster")
time.sleep(2)
data = os.urandom(2 << 20)
try:
    with allback.Client() as client:
        client.pin("kept", client.put(data))
except allback.TablesFull as error:
    verdict(False, f"the put was refused: {error}")
time.sleep(10)
now = status()
print("tables_short:", now["banks"][0]["tables_short"], "waits:", now["waits"])
for it in workers[1] + workers[2]:
    it.kill()
read = "import allback; c = allback.Client(); print(len(c.map(c.pinned('kept'))))"
code, out, _ = run("-c", read, program="python", seconds=20)
waits = [it["what"] for it in status()["waits"]]
verdict(
    out != str(len(data)),
    f"after the loss of two machines the read gave {out!r}; status: {waits}",
)
