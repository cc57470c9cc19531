# Clients' tables and pins were never refused for room

**Found by** reading, after [jobs came to be refused](uncounted-state-filled-a-disk.md).

**How it showed.** In a story: a bank whose disks were out of room went on opening tables and making pins. They belong to no job, so failing jobs could not have stopped that growth.

**Fix.** While a bank refuses jobs, it refuses new pins. A pin can still be read, replaced or removed. Tasks' tables are not refused, since that would fail jobs that do not grow.

**Clients' tables.** To refuse all of those too was undone: a tester showed that it refused a repeated `submit` of a job that exists, since that puts its program first.
Now they are refused once all clients together keep 10,000 references at that bank, which we estimate at a few megabytes of the 64 MiB that are kept free. Reading is never refused.

A table that contains others lives at their bank, which refuses its contents by the same number. The error names the limit on clients' references, since the answer between banks has no room for a reason. A replica whose disk fills stops, and has confirmed nothing that it has not saved.

**Cost.** `pin` and `put` can be refused for room, and so can a repeated `submit` with a program beside 10,000 tables.

**Tests.** `a_bank_without_room_refuses_new_pins_but_no_tables`, and `a_bank_without_room_gives_clients_a_few_tables_and_tasks_any_number`.
