# A shipped task kept every table that it had put or mapped

**Found by** a tester of the clients.

A shipped Python task that put a table in each step, and dropped the one before, filled the disks and was run again for ever. One that mapped tables one after another failed its job
for the memory budget. The same file worked on a worker that had it. The provers' protocol had no word for letting go, so the worker held all until `done`.

It now has two, `drop` and `unmap`. At first Python watched its references by weak ones, and told the worker before its next question. So a task that asked nothing more kept what it had dropped.
And Python clears weak references before it runs a `__del__` in a dead cycle, so a table which that rescued was given up.
Now [the reference itself tells the worker](../jobs-process.md) as it is freed.

**Tests.** `python/tests/test_letting_go.py` and `test_process.py`.
