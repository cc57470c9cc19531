# A `resume` that is fenced has lost its tables, so it gives up its job and begins another of that
# name (client/loading.rs). A `wait` that had found the first gets its verdict. CONTROL=1: no fence.
import signal
import time

import allback
from rig import CONTROL, create, has, need, no_scene, replica, run, start, status, verdict, worker

PROVER = r"""echo allback 2 first step
read -r _ n _
printf '%s put 1\nx' $n; read -r _
for _ in $(seq 100); do printf "$n spawn step tables=0 slots=9 : %0800000d\n" 1; done
echo "$n add steps 1"; echo "$n done"; read -r _"""
create(0, 1)
replica(0, 0, "--copies", 1)
worker("w", "--slots", 1, "--", "sh", "-c", PROVER)
need(lambda: has(1, 1), "the cluster")
run("submit", "j", "first", 0)
need(lambda: status("j")["counters"], "the job")
run("suspend", "j", "--to", "place")[0] == 0 or no_scene("the suspend")
client = allback.Client()
resume = start("resume", "allback", "resume", "place")
while client.job("j").status().verdict and resume.poll() is None:
    time.sleep(0.005)
resume.send_signal(signal.SIGSTOP)
waiter = start("wait", "allback", "wait", "j")
time.sleep(0.5 if CONTROL else 5)
resume.send_signal(signal.SIGCONT)
resume.wait(60) == 0 or no_scene("the resume")
time.sleep(2)
verdict(waiter.poll() is not None, f"`wait` has exited with {waiter.poll()}, and the job goes on")
