# docs/security.md: "Other users of a machine are strangers too", and every other folder that has a
# job's data is closed. (docs/suspending.md only tells the user to keep a copy "as private as the
# cluster".)
# Cause: `suspend` makes the place and its files with the default modes
# (crates/place/src/storage.rs).
# Expected: a place that `suspend` itself has made is closed to other users.  Got: any user reads
# its tables and tasks.
# CONTROL=1 has umask 077, and not the usual 022.
import os
import subprocess as sp
import sys
import rig

os.umask(0o077 if rig.CONTROL else 0o022)
os.chmod(rig.TOP, 0o755)
sp.run(["allback", "credentials", f"{rig.TOP}/credentials"], check=True, capture_output=True)
os.environ["ALLBACK_CREDENTIALS"] = f"{rig.TOP}/credentials"
c = rig.with_provers(workers=1)
rig.rich_job(c)
c.must("suspend", "job", "--to", f"{rig.TOP}/place", "--keep-running")
seen = sp.run(
    ["grep", "-rls", "xyz", "place", c.name],
    cwd=rig.TOP,
    user=65534,
    group=65534,
    extra_groups=[],
    capture_output=True,
    text=True,
).stdout
print("a stranger finds the table's bytes in:", seen)
sys.exit(1 if seen else 0)
