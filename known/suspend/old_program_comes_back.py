# Promise: after `resume --program`, each task runs in the mended program.
# Cause: a worker that has had any news takes the lack of a job's program in it for "not mended"
# (crates/allback/src/worker/new_program.rs). But a new leader has no copy of the home's feed until
# it has reached that, and hands out the job's tasks all the same.
# Expected: no task runs in the old program, which has never run in this cluster.
# Got: `done`, with about 150 tasks counted by the old one, after a restart of the cluster in which
# the job's home is 3 s late.
# CONTROL=1 has no restart.
import os
import sys
import time
import rig


def program(version):
    path = rig.write(
        f"{version}/prover",
        f"""#!/bin/sh
echo allback 2 root leaf
while read -r _ n type _; do
    if [ $type = root ]; then for i in $(seq 1500); do echo "$n spawn leaf slots=3 : $i"; done; else sleep 0.05; echo "$n add {version} 1"; fi
    echo "$n done"
done
""",
    )
    os.chmod(path, 0o755)
    return path


c = rig.Cluster(slots=2)  # Too few for `leaf`, so that those wait.
c.must("submit", "job", "root", "0", "--program", program("old"))
rig.until(lambda: c.status("job")["tally"]["finished"])
c.must("suspend", "job", "--to", f"{rig.TOP}/place")
c.kill()

c = rig.Cluster(banks=2, workers=4, slots=6)
for n in range(20):  # The programs are tables of the first bank, so the home must be the other.
    c.must(
        "resume", f"{rig.TOP}/place", "--name", name := f"job{n}", "--program", program("mended")
    )
    if c.status(name)["id"].startswith("1."):
        break
    c.run("cancel", name)
rig.until(lambda: c.status(name)["counters"].get("mended", 0) > 200)
if not rig.CONTROL:
    c.kill()
    for it in c.argv.keys() - {"b1-0"}:
        c.spawn(it)
    time.sleep(3)
    c.spawn("b1-0")
c.must("wait", name, "--timeout", "100s")
counters = c.status(name)["counters"]
print("done, with", counters)
sys.exit(counters != {"mended": 1500})
