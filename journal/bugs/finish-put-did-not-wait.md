# `finish_put` returned before any disk had the table

**Found by** a model that compared the manual with that of d30d071b, which promised the wait.

**Cause.** `start_put` of a large table had become an early put, like `put`. A program that tells the outside world of a table after `finish_put` could so name one that was then lost with its putter.

**Fix.** `start_put` is never early. A task that does not need the wait calls `put`, and one that does waits for the whole save again.

**Test.** `finish_put_waits_for_the_save_of_a_large_table`.
