# A worker with one slot started two provers

**Seen** once, on an overloaded machine: a test found another prover process after an `error`, which is to keep the prover.

**Cause.** A thread that sees a task waiting recruits for it after it has unlocked the books. By then another thread may have taken the
task. That was harmless while threads were limited to the slots. But once tasks could leave their slots to wait for tables, the limit
was raised by `--waiting-tasks`, whether or not any task waited. Each thread has its own prover, which may be large.

**Fix.** The limit is the slots, plus the runs that are out of their slots now. We found the cause by reading, since the race is
microseconds wide. `a_stale_demand_starts_no_thread_beyond_the_slots` replays it.
