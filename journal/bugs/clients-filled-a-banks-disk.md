# Clients' tables and pins were never refused for room

**Found by** reading, after [jobs came to be refused](uncounted-state-filled-a-disk.md).

**How it showed.** In a story: a bank whose disks were out of room went on opening tables and making pins. They belong to no job, so failing jobs could not have stopped that growth.

**Fix.** While a bank refuses jobs, it refuses new pins. A pin can still be read, replaced or removed. Tasks' tables are not refused, since that would fail jobs that do not grow.

**Still open** for clients' tables. To refuse those too was undone: a tester showed that it refused a repeated `submit` of a job that exists, since that puts its program first.

**Cost.** `pin` can be refused for room.

**Test.** `a_bank_without_room_refuses_new_pins_but_no_tables`.
