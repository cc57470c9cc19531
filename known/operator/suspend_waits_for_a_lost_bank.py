# `bind` (bank/suspend/calls.rs) needs an answer from every bank, and each repeated `End` renews the
# lease. So if a bank goes while the tables are written, the home neither ends the job nor lets it go on.
# CONTROL=1: no bank goes.
import glob
import signal
import time

from rig import CONTROL, create, has, log, need, no_scene, replica, run, start, status
from rig import top, until, verdict, worker

PROVER = r"""echo allback 2 first step
read -r _ n _
echo "$n put 100000000"; head -c 100000000 /dev/urandom; read -r _
echo "$n spawn step tables=0 slots=9 : 0"; echo "$n add steps 1"; echo "$n done"; read -r _"""
banks = []
for bank in range(3):
    create(bank, 1)
    banks.append(replica(bank, 0, "--one-home", "--copies", 1))
worker("w", "--bank", 0, "--slots", 1, "--", "sh", "-c", PROVER)
need(lambda: has(3, 1), "the cluster")
run("submit", "j", "first", 0)
need(lambda: status("j")["counters"], "the job")
suspend = start("suspend", "allback", "suspend", "j", "--to", "place")
while not glob.glob(f"{top}/place/objects/*") and suspend.poll() is None:
    time.sleep(0.001)
suspend.send_signal(signal.SIGSTOP)
status("j")["verdict"] and no_scene("the table was written too soon")
CONTROL or banks[2].kill()
suspend.send_signal(signal.SIGCONT)
until(lambda: suspend.poll() is not None, 22)
suspend.poll() is not None or "the copy is whole" in log("suspend") or no_scene(log("suspend"))
verdict(suspend.poll() is None, f"the copy is whole, and `suspend`'s exit code is {suspend.poll()}")
