# Promise: beyond a limit the call errs, and no program can make a message that is too large.
# Cause: `resume` sends the copy's record of the job without looking at its size
# (crates/allback/src/client/resume.rs). Its own link closes over that frame, and it connects and
# sends it again without end.
# Scene: an edited copy, with fitting checksums, whose first task has 40 MB.
# Expected: a quick error.  Got: no end within 30 s, and "closed a link: a frame of ... bytes"
# several times a second.
# CONTROL=1 rewrites the copy without the edit.
import sys
import rig
import rig_copy

c, place = rig.with_provers(workers=1), f"{rig.TOP}/place"
rig.rich_job(c)
c.must("suspend", "job", "--to", place, "--grace", "0s")
copy = rig_copy.Copy(place)
if not rig.CONTROL:
    copy.pages[0]["Job"]["first_task"]["payload"] = b"a" * 40_000_000
copy.save()
code, out, err = c.run("resume", place, timeout=30)
print(code, err.count("closed a link"), "links closed", err[-200:])
sys.exit(1 if code is None else 0)
