# After an upgrade, a released folder answered for its former seat

**What happened.** A had been off since a stop, and C had handed its seat over. After another stop and an upgrade, A, C and an old disk of B elected a leader that lacked a finished job. A model that tested the fix for moved seats found it.

The same cause had a second face, which a model that tested outside faults found. If a reboot had restarted two stopped replicas under the old release, the new one said that they had no data, and the manual then advised overwriting them.

**The cause.** Any log of another release counted as an empty folder that may answer for a seat, whether it was behind the caller's, ahead of it, or empty.

**The fix.** A replica [reads how far that log went](../empty-folders.md#what-entitles-an-empty-folder), and answers only as the log itself would. Otherwise the bank says that another release has run there, with the wait `stop`.

**The tests.** `an_outdated_log_answers_only_if_it_had_entries_and_none_after_the_stop` and `a_majority_of_outdated_logs_is_not_called_lost`.

**What it cost.** The layout of a log's records must stay readable.
