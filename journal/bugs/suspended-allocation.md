# A suspended allocation held up its job

**What happened.** Slurm suspended a cluster's only allocation. Its worker was fenced, but the allocation still counted as one that would take the task, so no other was asked for.

**What found it.** A tester of the clients, with `scontrol suspend`.

**The fix.** An allocation that has joined or is suspended no longer counts after 10 s without a worker. After 2 minutes it is cancelled, so that it leaves room under `--max-allocations`.
Time in which a bank is away does not count.

**Regression test.** `slurm::an_allocation_whose_worker_is_stopped_is_replaced`.

**Cost.** A worker that takes over 10 s to restart may bring a spare allocation, until `--idle-timeout`. One that is suspended for over 2 minutes loses its place.
