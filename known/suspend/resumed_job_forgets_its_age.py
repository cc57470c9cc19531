# Promise: a resumed job keeps every promise, and a task is given up only once its tries span as
# long as its job had run.
# Cause: crates/bank/src/bank/resume/mod.rs starts the job's clock at
# `now_ms.saturating_sub(age_ms)`. A bank's clock begins at 0 when the bank is created
# (steady_clock.rs), so a job is never older than the bank that resumes it.
# Expected: a job that has run for 60 s outlasts an outage of 15 s of a service that its task calls,
# in a new cluster as in its own.
# Got: in a new cluster it is `failed` within a few seconds.
# CONTROL=1 suspends and resumes it in its own cluster.
import os
import sys
import time
import rig

prover = rig.write(
    "prover",
    f"""echo allback 2 step
while read -r _ n _; do
    if [ -e {rig.TOP}/outage ]; then echo "$n error : the licence server does not answer"; continue; fi
    [ -e {rig.TOP}/end ] || {{ sleep 0.2; echo "$n spawn step : 0"; }}
    echo "$n done"
done
""",
)


def cluster():
    return rig.Cluster(worker_flags=["--", "sh", prover])


c = cluster()
c.must("submit", "job", "step", "0")
time.sleep(60)
c.must("suspend", "job", "--to", f"{rig.TOP}/place")
if not rig.CONTROL:
    c.kill()
    c = cluster()
rig.write("outage", ""), rig.write("end", "")
c.must("resume", f"{rig.TOP}/place")
began = time.monotonic()
c.run("wait", "job", "--timeout", "15s")
os.remove(f"{rig.TOP}/outage")
code, out, _ = c.run("wait", "job", "--timeout", "30s")
print(f"{time.monotonic() - began:.1f} s after the outage began: {out}")
sys.exit({0: 0, 3: 1}.get(code, 2))
