# A hold outgrew a commit, and wedged its worker

**Found by** a job of 2,601 tasks with no fault. Its first task was held for the save of a large table, and its lent descendants emitted 20 KB each.

A return was put off while the next commit was full, but not while the hold or claim that it belonged to was. All of a hold goes into one commit. Over 14 MiB the bank fenced the worker, and the task ran
again. Over 32 MiB the commit could not be sent at all, so the worker dialed for ever and not even a cancel ended the job.

The tables that a worker holds back for dropped speculations all went into one commit too, however many they were.

**Fix:** a return also waits while its hold or claim has 4 MiB, and is taken once that has been released. Tables to hold back that find the next commit full go into later ones, and the worker keeps its shares
of them until then.

**Tests:** `a_hold_takes_no_more_returns_than_fit_in_a_commit` in `sim/tests/holds.rs`, and `the_millions_of_tables_of_dropped_speculations_are_held_back_in_parts` in the worker. Without the fix they make
commits of 17 and 18 MB.

**Cost:** the claims in a return that waits are not renewed. If the save takes over 4 s more, their tasks run again.

## What the fix broke

The returns of the loans that a waiting return tells of were still forgotten after 2 s, and by then their borrowers had forgotten them too. So with a slower save and no fault, hundreds of tasks ran again, and healthy
workers were shunned as silent. Now such returns are kept for as long as the one before them waits. `returns_that_wait_for_a_full_hold_outlast_a_slow_save` in the same file tests that.
