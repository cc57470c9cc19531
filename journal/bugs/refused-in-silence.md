# A commit or a batch that was too large was sent again for ever

**What happened.** A leader closed the link on which a commit of over 14 MiB or a batch of over 8 MiB came, and logged nothing. The sender
dialed again and sent the same bytes. A task with 45,000 counters so blocked a channel for good, and 12,000 long errors a worker.

**Found by** a review that ran such jobs.

**The fix.** [Limits where things are made, and splitting after that](../limits.md). What is still refused is logged, and a worker
is fenced for it. The tests are in `sim/tests/limits.rs`.
