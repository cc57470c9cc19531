# A retired bank's tables were not counted as short

**Found by** a tester of the operator's tools.

**How it showed.** A script retired a bank, and then stopped and wiped its workers one at a time, each once `status` counted no table as short. The count was 0 at once each time, and 57 of a done job's 100 tables were lost.

**Cause.** The first bank counts by its last sweep, which had not seen the records that came since. The retiring bank's count falls to 0 when it sets its catalog aside.

**Fix.** After a bank's removal all tables count as short, until a sweep that began after it has ended. A bank that has begun to send its records counts at least one.

**Test.** `inherited_tables_count_as_short_until_a_whole_sweep_has_seen_them`.

**Cost.** The count is too high for up to two sweeps: 4 s, and two minutes for each million tables.
