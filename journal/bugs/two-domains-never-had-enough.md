# With two domains, no worker left while others joined

**Found by** a model that drained machines while a new one joined each second.

**How it showed.** `drain --wait` failed at its timeout and SIGTERM gave 1, long after all was copied. Reading the code, that model also saw that dead disks would stay on a table's record until it had 1,024.

**Cause.** Both asked for three domains. A release had a second way, for a cluster that shrinks, but that needs 2 s without a change in the fleet.

**Fix.** Both use [the test for "saved"](../saved.md), which two domains pass. It costs nothing.

**Tests.** `a_worker_leaves_a_table_that_is_saved_without_it_while_others_keep_joining` and `dead_disks_go_off_the_record_of_a_table_in_two_domains`.
