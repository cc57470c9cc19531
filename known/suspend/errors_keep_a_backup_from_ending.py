# Promise: a backup pauses its job only while the banks copy their parts, at about a million tasks a
# second.
# Cause: a frozen worker keeps the runs that end well, but hands in those that err. Each stirs the
# job (crates/bank/src/bank/retries.rs), and all of the cut begins anew, for up to 5 minutes
# (suspend/calls.rs). The manual names only workers that die.
# Expected: with 300 long runs, of which five a second err once, a backup of a million tasks takes
# seconds. No process or link has a fault.
# Got: no task starts for a minute, which is until the last of those runs has ended.
# CONTROL=1 has the same runs end well.
import fcntl
import os
import sys
import time
import rig

prover = rig.write(
    "prover",
    f"""echo allback 2 root fill leaf long tick
while read -r _ n type _ _ i; do
    case $type in
    root) seq -f "$n spawn fill : %g" 20; seq -f "$n spawn long : %g" 300; echo "$n spawn tick : 0" ;;
    fill) seq -f "$n spawn leaf slots=500 : %g" 50000 ;;
    tick) echo >>{rig.TOP}/ticks; sleep 0.2; echo "$n spawn tick : 0" ;;
    long) if [ ! -e {rig.TOP}/ran/$i ]; then
            echo >>{rig.TOP}/begun; flock -s {rig.TOP}/gate true; sleep $((i / 5)).$((i % 5 * 2)); : >{rig.TOP}/ran/$i
            {":" if rig.CONTROL else 'echo "$n error : the solver has crashed"; continue'}
        fi ;;
    esac
    echo "$n done"
done
""",
)

ticks, begun, _ = rig.write("ticks", ""), rig.write("begun", ""), rig.write("ran/0", "")
gate = open(rig.write("gate", ""))
fcntl.flock(gate, fcntl.LOCK_EX)
c = rig.Cluster(workers=2, slots=170, worker_flags=["--", "sh", prover])
c.must("submit", "job", "root", "0")
rig.until(
    lambda: (
        os.path.getsize(begun) >= 300
        and c.status("job")["tally"]["finished"] - os.path.getsize(ticks) >= 15
    ),
    80,
    0.5,
)
time.sleep(5)
gate.close()
time.sleep(1)
backup = c.begin("suspend", "job", "--to", f"{rig.TOP}/place", "--keep-running")
longest = 0
while backup.poll() is None and longest < 80:
    longest = max(longest, time.time() - os.path.getmtime(ticks))
    time.sleep(0.1)
print(f"the job stood for {longest:.1f} s")
sys.exit(longest > 30)
