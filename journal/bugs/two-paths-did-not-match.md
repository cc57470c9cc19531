# A file's two paths did not match, and results led into copies that were gone

**What happened.** `DEPTH.get(path)` missed for a path in the job's arguments. A folder that one job returned had no files for the next, or after a `retry`. A path for output became read-only when its dictionary changed. Folders lost their times.

**What found it.** A model that tested the fixes to shipping.

**The cause.** Variables, arguments and results each had their own rule for a path, or none.

**The fix.** [One place decides](../two-paths-of-a-file.md), and folders keep their times. Python's plans have format 5.

**Regression tests.** `test_paths.py`.
