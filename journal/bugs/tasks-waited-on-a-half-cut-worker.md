# Tasks waited for ever on a worker that was cut off from other workers

**What happened.** Two worker machines could reach their banks but only some other workers. They kept their leases, so
the last 15 tasks of a search waited there in `map` and `put`, although any other worker could have run them.

**What found it.** A search on 131 VMs.

**The fix.** A transfer that has failed for 4 s without getting further gives `Stalled`, and so do the readers that
waited for it. The clock starts at a failure, so a slow transfer never stalls; nor does a read of a table that no live
worker has. A task that is handed back without blame now goes to a random other worker. Before, it joined the surplus,
which feeds the emptiest worker: the one that had just given it up.

**Regression test.** `api::tasks_leave_a_worker_that_hears_its_bank_but_cannot_reach_the_tables` in
`crates/cli/tests/end_to_end`.
