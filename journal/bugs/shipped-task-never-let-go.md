# A shipped task kept every table that it had put or mapped

**Found by** a tester of the clients.

A shipped Python task that put a table in each step, and dropped the one before, filled the disks and was run again for ever. One that mapped tables one after another failed its job
for the memory budget. The same file worked on a worker that had it. The provers' protocol had no word for letting go, so the worker held all until `done`.

It now has two, `drop` and `unmap`. Python notes which references and mappings die, and says so before its next question. The latest mapping stays until the next put, read or other map,
since a loop may map one table again and again. A small table is copied, and so unmapped at once.

**Tests.** `python/tests/test_letting_go.py`.

**Cost.** Two optional lines in the protocol, so a worker's Python package must not be newer than its command. A loop that maps large tables by turns, and keeps no view, asks the worker each time.

**Still open.** A task that asks nothing more keeps what it has dropped until it ends. That cannot grow. To say it at once would take a thread that speaks in the middle of the task's own calls.

A tester of the fix found that a `__del__` in a dead cycle could no longer use a table that only this cycle holds, since Python clears weak references first. Now nothing is given up during a collection: `test_a_finalizer_in_a_dead_cycle_can_use_its_table`.
A table that such a `__del__` rescues is still given up afterwards. The run fails if it uses that, and no other table gets that number in it. That tester measured 80 µs for each `map` by turns, and 400 µs for copies on disk.
