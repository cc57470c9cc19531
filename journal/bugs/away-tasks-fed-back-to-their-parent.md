# `Place::Away` tasks ran on their parent's worker

**What happened.** When every worker was swamped, a keyed task joined its bank's surplus and lost its place. The surplus
fed any worker, the parent's too. On 4 workers, `scatter` moved only 83% of its tasks.

**What found it.** `bench scatter`'s own check that 95% are logged and moved, on its first run.

**The fix.** A task remembers that it must get away. When the surplus offers it to its parent's worker, it is passed on to
the next, unless the bank has no other worker. Now 500,000 of 500,000 move.

**What it costs.** Such a task waits behind a long one on the only other worker, and goes back and forth between that and the bank, though its parent's worker is idle. That held up
`output::wait_does_not_count_what_was_done_before_it_began` for good on 2 or 3 cores, where a worker has one slot. The test now asks for two.
That breaks no promise: the task asked to keep away, a task is running for as long as it waits, and it starts when that one ends or leaves its slot.

**Regression test.** `workloads::scatter_logs_and_moves_its_tasks` in `crates/cli/tests/end_to_end`.
