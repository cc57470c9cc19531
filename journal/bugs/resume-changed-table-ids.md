# A resume changed the ids of tables

**Found by** the outside check, and then by a model that tested suspending and resuming.

**How it showed.** A job that tagged unique tasks with tables' ids was `done` with leaves missing. A Python object that had kept `hash(table)` was no longer found in a set.

**Cause.** A table's id was its account, which counted from 0 in every cluster, and a resume opens new accounts.

**Fix.** Ids are unique in all clusters, and [travel with each reference](../table-ids.md).

**Test.** `tags_that_are_made_of_ids_are_neither_skipped_nor_doubled_by_two_resumes_in_a_row`, and `test_suspending.py`.

**Cost.** Suspended jobs have format 2. A table's id takes about 5 bytes more in a message, and a payload with resumed tables 8 more for each and 8 besides.
