# `up` went on waiting for a bank that had been written off

**Found by** a tester of the operator's tools.

**How it showed.** `up` resumed a cluster that had lost a bank's folders, and said to write it off. After that it still waited for its replicas, and started no worker.

**Cause.** It read the removals once, before it began to wait.

**Fix.** It reads them each time that it looks.

**Test.** `removals::a_cluster_that_waits_for_a_lost_bank_starts_once_that_is_written_off`.

**Cost.** None.
