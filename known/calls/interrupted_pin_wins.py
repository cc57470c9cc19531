# Promise: a `pin` that Ctrl-C has interrupted goes on in the background, and undoes the same
# thread's later, confirmed `pin` or `unpin`. One bank, one client. Exit 1 while the bug shows, 0 if
# not, 2 if no scene.
# CONTROL=1 has the same pause and the same Ctrl-C, but that interrupts a sleep.
import json
import os
import signal
import sys
import threading
import time
import allback

CONTROL = os.environ.get("CONTROL") == "1"
signal.signal(signal.SIGINT, signal.default_int_handler)
wrong = 0
with allback.LocalCluster(3) as c:
    replicas = [
        p["pid"]
        for p in json.loads((c.dir / "cluster.json").read_text())["processes"]
        if p["role"] == "bank"
    ]
    for n, then in enumerate(["pin"] * 10 + ["unpin"] * 3):
        name, old, new = f"lemmas-{n}", c.put(b"old"), c.put(b"new")
        c.pin(name, c.put(b"first"))
        for pid in replicas:  # The bank is away for a second.
            os.kill(pid, signal.SIGSTOP)
        threading.Timer(1, lambda: [os.kill(pid, signal.SIGCONT) for pid in replicas]).start()
        threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
        try:
            time.sleep(0.9) if CONTROL else c.pin(name, old)
            sys.exit(2)
        except KeyboardInterrupt:
            pass
        c.pin(name, new) if then == "pin" else c.unpin(name)  # It returns without an error.
        time.sleep(0.5)
        try:
            got = bytes(c.map(c.pinned(name)))
        except allback.NotFound:
            got = None
        right = b"new" if then == "pin" else None
        wrong += got != right
        print("RIGHT" if got == right else "WRONG", f"after a confirmed {then}, the name has {got}")
sys.exit(1 if wrong else 0)
