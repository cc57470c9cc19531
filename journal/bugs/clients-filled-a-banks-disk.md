# Clients' tables and pins were never refused for room

**Found by** reading, after [jobs came to be refused](uncounted-state-filled-a-disk.md).

**How it showed.** In a story: a bank whose disks were out of room went on opening tables and making pins. They belong to no job, so failing jobs could not have stopped that growth.

**Fix.** While a bank refuses jobs, it refuses its clients' new tables, and new pins. A pin can still be read, replaced or removed. Tasks' tables are not refused, since that would fail jobs that do not grow.

**Cost.** A client's `put` and `pin` can be refused for room, and so can the shipping of a program.

**Test.** `a_bank_without_room_refuses_new_pins_and_the_tables_of_clients_but_not_those_of_tasks`.
