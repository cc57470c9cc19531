# A copy was open to all users, and closed to its own

**Found by** a model that tested the guards, and a model that tested suspending and resuming.

**How it showed.** Any user of the machine could read a suspended job. And with workers of their own user, `suspend` always failed with `Permission denied`.

**Cause.** Folders got the umask's modes, and `objects` was made by whoever wrote first, which was a worker.

**Fix.** The client makes all folders first, and [closes them](../places.md#folders).

**Test.** `a_copy_is_closed_to_all_but_a_group_that_its_folder_was_opened_to`.

**Cost.** Other users, and workers that have their own, need a group in common with the place.
