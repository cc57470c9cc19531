# A hand-over takes 48 s on a link of 2.5 MB/s. Expected: `drain --wait` waits for it. CONTROL=1: no narrow link.
import subprocess

import rig


def scene(c):
    c.bank(0, 3)
    for name in "abc":
        c.worker(name)
    c.await_workers(3)
    c.run("job", "keep", 30, 1100000)
    for n, name in enumerate("abc"):
        c.worker(name + "2", "--listen", f"127.0.0.1:{7600 + n}")
    c.await_workers(6)
    rig.CONTROL or rig.narrow(range(7600, 7603), "20mbit")
    done = subprocess.run(
        "allback drain a b c --wait --timeout 100s".split(),
        capture_output=True,
        text=True,
    )
    return done.returncode and done.stderr


rig.main(scene)
