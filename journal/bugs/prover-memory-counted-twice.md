# A prover that was well within its memory was killed for it

**Found by** a tester of the clients.

**How it showed.** Under `--prover-memory 256MiB`, a task with 150 MiB failed its job as soon as it forked a pool, or ran commands in a loop.

**Cause.** The worker added up what each process had. A forked child shows its parent's pages again, and a command has its caller's very memory until it has started.

**Fix.** If that sum is over the limit, the worker adds up each one's proportional part instead, and leaves out a process whose memory is another's.

**What is left.** Linux before 5.3 does not give those parts, and a container may forbid the `kcmp` that tells the second case.

**Test.** `provers::memory_that_a_provers_processes_share_counts_once`.

**Cost.** While the plain sum is over the limit, the kernel walks the family's pages ten times a second.
