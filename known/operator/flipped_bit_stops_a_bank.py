# No checksum covers the format's number in a saved state's first line, so the replica blames a later release at each start.
# CONTROL=1 flips a bit behind that line.
import subprocess

from rig import CONTROL, create, has, need, replica, run, top, until, verdict

create(0)
replicas = [replica(0, n) for n in range(3)]
need(lambda: has(3), "a bank")
need(lambda: run("stop")[0] == 0 and all(it.wait(20) is not None for it in replicas), "a stop")
# The restart tokens go, as at a reboot.
subprocess.run("rm -rf /dev/shm/*", shell=True, check=True)
with open(f"{top}/data/b0-0/portable-state", "r+b") as file:
    state = bytearray(file.read())
    state[state.index(b"\n") + (1 if CONTROL else -1)] ^= 1
    file.seek(0)
    file.write(state)
for n in range(3):
    replica(0, n)
is_up = until(lambda: has(3), 20)
verdict(not is_up, f"the bank has {'all' if is_up else 'not all'} of its replicas")
