# Promise: if a file of the copy is damaged, `resume` names it. An error exits with 1.
# Cause: the positions in a copy's index are never checked (crates/place/src/saved.rs), and are used
# at crates/allback/src/node/identity/importing.rs, and in `batches` and `Index::levels`.
# Scene: an edited copy, with fitting checksums, in which a table names a content that is not there.
# Expected: an error.  Got: a panic, and exit code 101.
# CONTROL=1 rewrites the copy without the edit.
import sys
import rig
import rig_copy

c, place = rig.with_provers(workers=1), f"{rig.TOP}/place"
rig.rich_job(c)
c.must("suspend", "job", "--to", place, "--grace", "0s")
copy = rig_copy.Copy(place)
if not rig.CONTROL:
    copy.index["tables"][0]["content"] = 99
copy.save()
code, out, err = c.run("resume", place, timeout=30)
print(code, err[:400])
sys.exit(1 if code is None or "panicked" in err else 0)
