# `start_put` saved bytes that its file got later

**Found by** a model that tested the Python API.

**Showed as** two tables with the second's bytes, from a task that made both in one scratch file.

**Cause.** The file was hashed only after the call had returned, so the check for a changed file compared new bytes with new.

**Fix.** `start_put` hashes a file before it returns. The table then has those bytes, or `finish_put` says that the file has changed.
A file's times could miss a change within one tick of the clock, and a copy would need room for the whole.

**Cost.** One pass over the file on the task's own thread.

**Test.** `a_table_has_no_byte_that_its_file_got_after_start_put` in `crates/cli/tests/end_to_end/saving.rs`.
