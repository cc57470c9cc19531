# The waits of a cancelled scope still crossed a slow link

**How it showed.** A scope was cancelled while 48 MB of its waits were queued for a link of 4 MB/s. Its continuation waited for them, and no task ran for 12 s.

**Found by** a tester of the core.

**Cause.** A wait keeps its scope from closing before the graph has heard that the scope is lifted. When they were simply [taken back](children-that-never-run.md), the simulator's jobs hung.

**Fix.** They are taken back, but the first of each scope in each turn of the queue travels on as an idle step, without its task's bytes and tables. No task ran for 1.1 s, while the window emptied.

**Test.** `nor_do_those_of_a_cancelled_scope`, in `two_bank_stories.rs`.

**Cost.** None.
