# With five replicas, three copies and workers on three machines, the loss of two machines loses
# confirmed tables.
# The three machines (127.0.1.1 to .3) have two workers each, and are in two zones. Expected: each
# table has a copy on each machine ("on three machines if there are", docs/tables.md). Got: some
# have two on one machine, and stay so.
# SCENARIO=large (default): no fault before the loss. Tasks put tables of 4 MiB.
# SCENARIO=late: the tables are small, and are put 20 s before the loss, just before the third
# machine's workers start.
# CONTROL=1 gives each machine a zone of its own (large), or starts all workers first (late). Needs
# root, for its namespaces.
import os
import subprocess
import threading
import time


from rig import CONTROL, end, must, program, start, status, until


LATE = os.environ.get("SCENARIO") == "late"
prover = program(
    "prover",
    f"""echo allback 2 root make read
while read -r _ n type _ _ i; do
    case $type in
    root) for i in $(seq 24); do echo "$n spawn make key=$i : $i"; done ;;
    make) size={1000 if LATE else 4 << 20}; echo "$n put $size"; head -c $size /dev/urandom; read -r _ table; echo "$n emit tables=$table : $i" ;;
    esac
    echo "$n done"
done
""",
)
machines, peers = {m: [] for m in range(1, 6)}, [f"127.0.1.{m}:7400" for m in range(1, 6)]
os.environ["ALLBACK_JOIN"] = ",".join(peers)
must(f"bank create --dir b1 --peers {','.join(peers)}")
for m in machines:
    machines[m].append(
        start(f"bank --dir b{m} --listen {peers[m - 1]} --domain r{m} --host-label m{m}")
    )


def add_workers(m):
    zone = {1: "a", 2: "b", 3: "c" if CONTROL and not LATE else "a"}[m]
    for w in range(2):
        machines[m].append(
            start(
                f"worker --slots 1 --dir w{m}{w} --listen 127.0.1.{m}:750{w} --domain {zone} --host-label m{m} -- {prover}"
            )
        )
    until(lambda: sum(len(it["workers"]) for it in status().get("banks", [])) == 2 * m)


add_workers(1), add_workers(2)
if CONTROL or not LATE:
    add_workers(3)
time.sleep(2)
must("submit job root 0 --wait")
if LATE and not CONTROL:
    add_workers(3)
time.sleep(20 if LATE else 9)
bank = status()["banks"][0]
assert bank["tables_live"] == 24
print(
    "before the loss: tables_short =",
    bank["tables_short"],
    "saved bytes:",
    sorted((it["host"], it["usage"]["saved_bytes"]) for it in bank["workers"]),
)
for process in machines[1] + machines[2]:
    process.kill()
subprocess.run("rm -rf b1 b2 w1? w2? /dev/shm/*", shell=True)
until(lambda: sum(len(it["workers"]) for it in status().get("banks", [])) == 2)

import allback  # noqa: E402

client, read = allback.Client(), []
tables = [it["tables"][0] for it in client.job("job").results()]
assert len(tables) == 24
for table in tables:
    threading.Thread(target=lambda table=table: read.append(len(client.map(table)))).start()
deadline = time.monotonic() + 15
while len(read) < 24 and time.monotonic() < deadline:
    time.sleep(0.2)
waits = [it["what"] for it in status()["waits"] if it["kind"] == "copy"]
assert len(read) == 24 or waits, "they are only late"
end(
    int(len(read) < 24),
    f"{24 - len(read)} of the 24 tables in a done job's results cannot be read. {waits[:1]}",
)
