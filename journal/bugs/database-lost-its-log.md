# A database lost the commits in its log

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A task opened an SQLite database with `immutable=1`, as the manual says, and found 0 of 100 rows.

**Cause.** The client still had it open, so its commits were in the `-wal` file, which that mode ignores.

**Fix.** Such a database stays behind, and if it is named, `submit` refuses and says how to empty the log. To refuse every `submit` from that folder would have hit those who only keep a tool's database there.

**Test.** `a_database_does_not_travel_while_its_log_has_commits`.
