# A prover that was well within its memory was killed for it

**Found by** a tester of the clients.

**How it showed.** Under `--prover-memory 256MiB`, a task with 150 MiB failed its job as soon as it forked a pool, or ran commands in a loop.

**Cause.** The worker added up what each process had. A forked child shows its parent's pages again, and a command has its caller's very memory until it has started.

**Fix.** If that sum is over the limit, the worker adds up each one's proportional part instead, and leaves out a process whose memory is another's.

**A tester of the fix** found that it all but hung a prover with 600 MB and twelve children. Counting took over the 0.1 s between two looks, so the worker counted again before each line. That time now starts when a look ends.

**Later.** A container may forbid the `kcmp` that told the second case, and Linux before 5.3 gives no part of anonymous memory alone. [Neither is needed now](../task-memory.md#measuring-processes).

**Tests.** `provers::memory_that_a_provers_processes_share_counts_once` and `a_prover_is_heard_though_it_takes_long_to_count_its_memory`.

**Cost.** While the plain sum is over the limit, the kernel walks the family's pages up to ten times a second.
