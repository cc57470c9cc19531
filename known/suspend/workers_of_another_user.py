# Promise: a job can be suspended to a folder that the command may write to, whatever the workers
# can do there.
# Cause: `objects/` is made by whoever writes the first object (crates/place/src/storage.rs makes
# only the place itself). That is a worker, since the client keeps under 16 MiB of records until
# `seal` (draft.rs). With the usual umask only the workers' user may then write there.
# Expected: with workers of their own user, as in deploy/, and a place that both may write to,
# `suspend` succeeds, and the job is resumed.
# Got: every try fails with `Permission denied`, and leaves a whole set of the job's tables that the
# user cannot delete.
# CONTROL=1 has a place that only the command's user may write to.
import os
import shutil
import subprocess as sp
import sys
import rig

os.umask(0o022)
os.chmod(rig.TOP, 0o777)
allback = shutil.copy(shutil.which("allback"), rig.TOP)  # Where other users can run it.
prover = rig.write(
    "prover",
    f"""echo allback 2 root step
while read -r _ n type _; do
    [ $type = root ] && {{ printf "$n put 5\\nlemma"; read -r _; }}
    [ -e {rig.TOP}/end ] || {{ sleep 0.1; echo "$n spawn step tables=0 : 0"; }}
    echo "$n done"
done
""",
)


def user(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups", allback]


c = rig.Cluster(workers=0)
os.chmod(f"{rig.TOP}/{c.name}", 0o777)
for n in range(3):
    c.spawn(
        f"w{n}",
        [
            *user(7400),
            "worker",
            "--join",
            c.join,
            "--dir",
            f"{rig.TOP}/w{n}",
            "--domain",
            f"d{n}",
            "--slots",
            1,
            "--",
            "sh",
            prover,
        ],
    )
c.must("submit", "job", "root", "0")
rig.until(lambda: c.status("job")["tally"]["finished"] > 3)

place = f"{rig.TOP}/place"
os.mkdir(place), os.chown(place, 7401, 7401), os.chmod(place, 0o755 if rig.CONTROL else 0o777)


def command(*args):
    return sp.run([*user(7401), *args], env=c.env(), cwd=rig.TOP, timeout=60).returncode


if all(command("suspend", "job", "--to", place) == 1 for _ in range(3)):
    sp.run(["ls", "-lRn", place])
    sys.exit(1 if os.path.isdir(f"{place}/objects") and os.listdir(f"{place}/objects") else 0)
rig.write("end", "")
sys.exit(0 if command("resume", place, "--wait") == 0 else 1)
