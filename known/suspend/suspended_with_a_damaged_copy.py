# Promise: a job ends as `suspended` only once its copy is whole. A new copy "checks and reuses the
# tables that are there".
# Cause: a worker checks an object in whatever folder it has under the place's path. `Errand::Check`
# (crates/store/src/errands/run.rs) does not look for the client's claim first, as `Errand::Write`
# does.
# Scene: there is no shared file system, and the backup has been copied to the workers' machine
# under the same path. One bit of the original rots.
# Expected: the next `suspend` writes that object anew, and the job is resumed.
# Got: `suspended`, with the damaged object in its copy, which `resume` refuses.
# CONTROL=1 has the same damage, but the workers have an empty folder.
import glob
import os
import shutil
import sys
import rig

program = rig.write(
    "program/tasks.py",
    """import allback, os

@allback.task
def root(cx):
    cx.spawn(read.options(slots=3), cx.put(os.urandom(1_000_000)))

@allback.task
def read(cx, table):
    cx.add("bytes", len(cx.map(table)))
""",
)
here, there = f"{rig.TOP}/backups", f"{rig.TOP}/backups-of-workers"
os.mkdir(here), os.mkdir(there)
c = rig.Cluster(workers=0)
for n in range(3):
    c.spawn(
        f"w{n}",
        [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {there} {here} && exec "$@"',
            "-",
            "allback",
            "worker",
            "--join",
            c.join,
            "--dir",
            f"{rig.TOP}/w{n}",
            "--domain",
            f"d{n}",
            "--slots",
            2,
            "--allow-programs",
        ],
    )
c.must("submit", "job", "root", "[]", "--program", program)
rig.until(lambda: c.status("job")["tally"]["finished"])
c.must("suspend", "job", "--to", f"{here}/job", "--keep-running")
if not rig.CONTROL:
    shutil.copytree(f"{here}/job", f"{there}/job")
with open(max(glob.glob(f"{here}/job/objects/*"), key=os.path.getsize), "r+b") as file:
    first = file.read(1)[0]
    file.seek(0), file.write(bytes([first ^ 1]))
code, out, err = c.run("suspend", "job", "--to", f"{here}/job")
print(out, err)
if code != 0:
    sys.exit(0 if code == 1 else 2)
c.kill()
code, out, err = rig.Cluster(slots=3).run("resume", f"{here}/job", "--wait")
print(out, err)
sys.exit(0 if code == 0 else 1 if "damaged" in err else 2)
