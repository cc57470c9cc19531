# Promise: a suspend that is cut short leaves the job going on. Python's `Client` says that Ctrl-C
# interrupts its calls.
# Cause: python/src/client.rs runs it by `interruptibly`, whose thread carries on after a
# KeyboardInterrupt.
# Expected: after Ctrl-C in a process that lives on, such as a notebook, the job runs again within
# 10 s.
# Got: it stays paused for the rest of the grace, and then ends as `suspended`.
# CONTROL=1 sends that signal to `allback suspend` instead.
import os
import signal
import sys
import threading
import time
import allback
import rig

prover = rig.write(
    "prover",
    """echo allback 2 step
while read -r _ n _; do sleep 600; echo "$n done"; done
""",
)
c = rig.Cluster(worker_flags=["--", "sh", prover])
c.must("submit", "job", "step", "0")
time.sleep(2)
signal.signal(signal.SIGINT, signal.default_int_handler)
client = allback.Client(c.join)
if rig.CONTROL:
    command = c.begin("suspend", "job", "--to", f"{rig.TOP}/place", "--grace", "20s")
    time.sleep(2)
    command.send_signal(signal.SIGINT)
else:
    threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        client.suspend("job", f"{rig.TOP}/place", grace=20)
        sys.exit(2)
    except KeyboardInterrupt:
        print("interrupted")
code, out, _ = c.run("wait", "job", "--timeout", "30s")
print(out.splitlines()[0])
sys.exit({5: 0, 9: 1}.get(code, 2))
