# A bank that has reported its part of a `suspend` cannot tell whether the job's home has ended the job,
# so it runs none of it until it hears (bank/suspend/part.rs). CONTROL=1: no `suspend`.
import os
import signal
import time

from rig import CONTROL, create, cut, has, log, need, replica, run, start, top, verdict, worker

NEAR = """echo allback 2 first hold; while read -r _ n type _; do
if [ $type = first ]; then echo "$n spawn far : 0"; echo "$n spawn hold : 0"
else touch holds; until [ -e gate ]; do sleep 0.05; done; fi; echo "$n done"; done"""
FAR = """echo allback 2 far; while read -r _ n _; do
sleep 0.1; touch ran; echo "$n spawn far : 0"; echo "$n done"; done"""
create(0, 1), create(1, 1)
for bank, prover in enumerate([NEAR, FAR]):
    replica(bank, 0, "--one-home", group=7000 + bank)
    worker(f"w{bank}", "--bank", bank, "--slots", 1, "--", "sh", "-c", prover)
need(lambda: has(2, 2), "a cluster")
run("submit", "job", "first", 0)
need(lambda: os.path.exists(f"{top}/ran") and os.path.exists(f"{top}/holds"), "the job")
if not CONTROL:
    suspend = start("suspend", "allback", "suspend", "job", "--grace", "1h", "--to", "place")
    need(lambda: "come to rest" in log("suspend"), "the pause")
    suspend.send_signal(signal.SIGKILL)
open(f"{top}/gate", "w").close()
time.sleep(3)
cut(7000, 1), cut(7001, 0)
time.sleep(25)
idle = time.time() - os.path.getmtime(f"{top}/ran")
verdict(idle > 20, f"bank 1 has run nothing of the job for {idle:.0f} s")
