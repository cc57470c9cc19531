# One of three workers with 50,000 tables of 2 KB gets SIGTERM. Expected: it exits with 0. CONTROL=1: 1,000 tables.
import os
import time

import rig


def scene(c):
    count = 1000 if rig.CONTROL else int(os.environ.get("COUNT", 50000))
    c.bank(0, 3)
    for name in "abc":
        c.worker(name, slots=4)
    c.await_workers(3)
    for n in range(10):
        c.submit(f"j{n}", "keep", count // 10, 2000)
    rig.need(all(c.wait(f"j{n}", 80) == 0 for n in range(10)), "the puts")
    time.sleep(3)
    reads = lambda: int(open(f"/proc/{c.processes['b'].pid}/io").read().split()[5])
    before, began = reads(), time.time()
    c.processes["a"].terminate()
    code = c.processes["a"].wait()
    print(
        f"exit {code} after {time.time() - began:.0f} s; {(reads() - before) / count:.1f} reads for each copy on b"
    )
    return code and "the worker was not released"


rig.main(scene)
