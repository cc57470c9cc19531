# A repeated resume made two tables of one

**Found by** a model that tested suspending and resuming.

**How it showed.** After a `resume` that was killed and repeated, paused for 5 s, or run twice at once, two references to one table were not equal. The job was `done` with 1,846 of 2,000 checks wrong.

**Cause.** Each try imports its own tables, but the home knew pages only by number, and so kept some of each try.

**Fix.** A load [belongs to one call](../resuming.md#repeats). Another waits until that is silent, and then begins afresh.

**Test.** `a_second_call_neither_adds_to_a_load_nor_cancels_it_while_its_owner_is_heard`.

**Cost.** A repeat waits up to 10 s, and sends all pages again.
