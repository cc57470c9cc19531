# An error for a fixed limit was tried six times in full

**Found by** stacks of the clients that [did not finish](client-did-not-finish.md) in `hostile-faults`, which failed so in 3 of 4 runs. None hung.

**Showed as** a job that took 18 to 27 s to fail, and over 55 s on busy cores. Its one run emitted 257 MiB. Each of 5 or 6 tries sent 256 MiB through the bank's log first, and the replicas wrote 6 to 11 GB.

**Cause.** Every error was tried until no place or moment could be to blame. For this one, none can.

**Fix.** A run that ends in the error for a limit on one run or value is tried once more, and then given up. No repeat at all would fail a task that makes something else each time.
The worker knows such an error by its words. Its type does not come through a Python process, and a flag at the call would also catch a task that handles the error and then meets an outage.
Limits on what the whole cluster holds may pass, and are tried as before.

**Test.** `a_job_over_a_limit_fails_by_its_name_and_stops_no_other` in `end_to_end/limits.rs`.

**Its first form read too much.** It searched the whole text of the verdict, which also has the task's arguments and a crashed prover's last lines. A task that had those words in its arguments,
or had handled the error and logged it, was given up after two tries in an outage. Now only the error's own words count, and never those of a crash.
An error that is wrapped in other words is missed. That costs only the usual tries.
