# `submit --wait` never got a protected job's verdict

**Found by** a model that tested backups, `suspend` and `resume` on real processes.

**How it showed.** Another command had protected the job, and ended. The job finished with a table in its results, and `submit --wait` waited in silence until somebody ran `allback wait`.

**The cause.** A command that only watches leaves the cluster, so that it has no lease to keep. But the search for tables needs a store, and kept quiet about its error just because the client had left.

**The fix.** A client that has left joins again for the time of a search. To keep the command from leaving would have mended only that command, and not a program that calls `leave` and waits.
Every question about a job now begins the search in one place, whether it comes from the command, Rust, Python or asyncio.

**Test.** `a_client_that_has_left_still_gets_the_verdict_that_it_waits_for`.
