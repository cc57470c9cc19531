# A stranger or a client could take what others need

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A stranger's idle connections ended all replicas, under a hard limit of 1,024 files. | They took every descriptor, so the next file of the log could not be opened. | A listener hangs up on whoever gets one of the last 256, or of the last eighth. | `roles::strangers_leave_a_replica_some_descriptors` |
| A read of 0.1 s had not ended after 60 s. | A client's 400 connections that read nothing each kept a turn at sending for half a second. | Workers have turns of their own. | `clients_cannot_take_the_turns_of_workers`, which covers only the turns |
| A client filled every disk for good. | A disk takes a client's bytes if their home is silent, and a bank that does not exist always is. | The worker's bank answers for such a home that it vouches for nothing. | `a_home_that_does_not_exist_vouches_for_no_bytes` |

**What is left.** A worker whose own bank is down hears no such answer, and still takes those bytes meanwhile.

**Cost.** A node has up to 256 connections fewer, and a worker may send to 16 readers at once, for 8.
