# Callers got around their limits by having many of a thing

**Found by** a tester of an earlier fix.

**What happened.** A watcher left 128 MiB of answers unread on each of any number of links. A client could trickle a frame of 32 MiB on each. It joined many times with a million tables each, or put tables of 200,000 references
without end. A bank kept the memory of a client's long list of waiting jobs, though it has none. A client took all 1,024 of a worker's connections for tables. And one reader's flood of `Explain` came before all other readers' explanations.

**Why.** Each limit was for one link, one identity or one table.

**The fix.** One credential's links share 512 MiB at a replica. All clients share 16 million references at a bank, and a table's home sends back a client's references that it has no room for.
A client's commit may say nothing of tasks. Half of a worker's connections are kept for other workers. Readers take turns at explanations.

**Test.** `one_credential_cannot_leave_answers_unread_on_many_links` and `one_credential_cannot_trickle_large_frames_on_many_links` in `net`; `a_client_cannot_take_all_of_a_workers_connections_for_tables` in `roles.rs`; `a_client_cannot_fill_a_bank_with_the_references_inside_tables`, `a_client_that_speaks_of_tasks_is_fenced` and
`readers_take_turns_at_explanations` in `bank`.

**Cost.** Two new limits: one credential has about 8,000 links to a replica. Snapshots have the counts, and whether a table's contents are a client's. A client's commit with requests looks at each identity once.
