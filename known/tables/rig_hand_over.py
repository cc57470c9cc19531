# Three machines with one table of 45 MB get 30 s of notice. Their successors are behind one link of 2.5 MB/s, which
# carries the table in 19 s. Expected: a copy arrives. CONTROL=1: no narrow link. COUNT, BYTES, RATE and SLOW (successors behind the link) vary the scene.
import os
import shutil
import time
import rig

OLD, NEW = ["a1", "b1", "c1"], ["a2", "b2", "c2"]
env = os.environ.get


def scene(c):
    c.bank(0, 3)
    for name in OLD:
        c.worker(name)
    c.await_workers(3)
    c.put_for_later("job", int(env("COUNT", 1)), int(env("BYTES", 45_000_000)))
    tables = c.files("a1")
    if not rig.CONTROL:
        rig.narrow([7600, 7601, 7602][: int(env("SLOW", 3))], env("RATE", "20mbit"))
    for n, name in enumerate(NEW):
        c.worker(name, "--listen", f"127.0.0.1:{7600 + n}")
    c.await_workers(6)

    began = time.monotonic()
    for name in OLD:
        c.processes[name].terminate()
    if tables and rig.until(lambda: not tables.difference(*map(c.files, NEW)), 31):
        print(f"every table has a new copy after {time.monotonic() - began:.0f} s")
    rig.until(
        lambda: all(c.processes[it].poll() is not None for it in OLD), began + 35 - time.monotonic()
    )
    print("exit codes:", {it: c.processes[it].poll() for it in OLD})
    for name in OLD:
        c.kill(name)
        shutil.rmtree(c.top / name)
    time.sleep(2)
    print("copies:", {it: len(c.files(it)) for it in NEW})
    if not tables:
        # Those under 1 MiB are in packs, so only their readers can tell.
        rig.sh(*"tc qdisc replace dev lo root pfifo".split())
        os.environ["USES"] = "1"
        c.start(
            "reader",
            "allback",
            "worker",
            "--slots",
            64,
            "--waiting-tasks",
            1000,
            "--",
            "sh",
            rig.PROVER,
        )
        if c.wait("job", 25) != 0:
            print(c.first_wait(), "Finished tasks:", c.status()["jobs"][0]["tally"]["finished"])
            return "small tables are lost despite 30 s of notice"
    if lost := tables.difference(*map(c.files, NEW)):
        os.environ["USES"] = "1"
        c.start("reader", "allback", "worker", "--slots", 12, "--", "sh", rig.PROVER)
        rig.need(c.wait("job", 15) != 0, "the job is done without a copy")
        print(c.first_wait())
        return f"{len(lost)} of {len(tables)} tables are lost despite 30 s of notice"


rig.main(scene)
