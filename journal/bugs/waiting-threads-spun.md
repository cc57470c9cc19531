# A client's waiting threads spun, and heard no verdict

**How it showed.** Eight threads of one client were in `run`, beside six coroutines that kept cancelling their waits. After all replicas had been killed and restarted, none of the eight returned for the minute that we watched, and all used the processor.
With a patience of 4 s, seven jobs failed because their client had "been gone".

**Cause.** One call asked for the list of banks under a write lock, and the others waited as readers. If that call timed out, all readers woke, and each tried for the write lock while another still held a read lock.
Its own next read lock then came at once. No call ever got the write lock, or reached its own timeout. d30d071b had this too, but there it failed no job.

**Fix.** The calls share a `OnceCell`. They still wake together, which a plain lock would not allow, and if the call that asks is dropped, exactly one other takes its place.

**Test.** `test_threads_that_wait_through_an_outage_do_not_spin`. Two first versions waited only for the verdicts, and passed without the fix, since the spin can end by chance. With 32 threads it took 1.1 to 1.7 cores during an outage.
