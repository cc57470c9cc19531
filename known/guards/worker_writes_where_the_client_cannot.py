# Promise: docs/security.md: for a client that suspends, workers "write only where the client has
# written first".
# Cause: a worker looks for the claim in PLACE/claims (crates/store/src/errands/run.rs), and then
# writes to PLACE/objects, following any link (crates/place/src/storage.rs).
# Scene: the client is another user, with only a client's credential. Workers run no code of
# clients. PLACE/objects is a link to a folder that only the workers' user can write to.
# Expected: that folder stays empty.  Got: a file with the bytes of the client's tables, which stays
# after `suspend` has failed.
# CONTROL=1 makes a folder in place of the link.
import os
import shutil
import subprocess as sp
import sys
import rig

os.umask(0o022)
os.chmod(rig.TOP, 0o755)
keys, home, closed = (f"{rig.TOP}/{it}" for it in ("credentials", "home", "closed"))
sp.run(["allback", "credentials", keys], check=True, capture_output=True)
os.environ["ALLBACK_CREDENTIALS"] = keys
c = rig.with_provers(workers=1)
rig.rich_job(c)
os.mkdir(closed, 0o755)
shutil.copytree(f"{keys}/client", f"{home}/client")
os.mkdir(f"{home}/place")
sp.run(["chown", "-R", "65534:65534", home], check=True)
user = dict(
    user=65534,
    group=65534,
    extra_groups=[],
    cwd=home,
    capture_output=True,
    text=True,
    timeout=90,
    env={**c.env(), "HOME": home, "TMPDIR": home, "ALLBACK_CREDENTIALS": f"{home}/client"},
)
assert sp.run(["touch", f"{closed}/x"], **user).returncode != 0
if rig.CONTROL:
    sp.run(["mkdir", "place/objects"], check=True, **user)
else:
    sp.run(["ln", "-s", closed, "place/objects"], check=True, **user)
# The program may lie in a folder that the other user cannot enter.
program = os.open(shutil.which("allback"), os.O_RDONLY)


def allback(*args):
    return sp.run([f"/proc/self/fd/{program}", *args], pass_fds=[program], **user)


assert allback("status", "job").returncode == 0
it = allback("suspend", "job", "--to", "place", "--keep-running")
print(it.returncode, it.stdout, it.stderr)
found = {name: open(f"{closed}/{name}", "rb").read() for name in os.listdir(closed)}
print("in the closed folder:", found)
sys.exit(1 if found else 0)
