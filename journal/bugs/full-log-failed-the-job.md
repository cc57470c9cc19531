# A full log disk failed a job

**What happened.** The disk that held the workers' logs was full for a minute. `tracing-subscriber` reports a line that it
cannot write with `eprintln!`, which panics if that fails too. The panic came inside a task, and so counted
against it; the third failed the job.

**Found by** `bench/steady.py`, when other work filled the machine's disk.

**The fix.** A line that cannot be written is dropped. The test is `a_node_that_cannot_write_its_log_carries_on`.
