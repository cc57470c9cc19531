# A replica that was restored from a snapshot diverged

**Found by** a review of f82361c.

**How it showed.** After an ordinary restart, jobs that were `done` ran again, or the first bank halted for good.

**Cause.** How many kinds of work share an entry's budget was left out of snapshots, since each entry works it out anew. But it does so after its
commands, and a batch that began a job's graph read it before that, to choose the graph's window. A replica whose snapshot fell just before
that entry chose another window, queued more goals, and from then on gave its accounts other ids.

**Fix.** The window follows from the bank's rules alone. And a snapshot now has every field that an entry reads, also the seven that ought to be empty
or unread between entries, so nothing rests on that any more. It leaves out only the bytes of blobs, and two containers that are kept for their memory:
the pool, which is checked to be empty after each commit, and a queue's spare pile.

**Tests.** `a_restored_replica_opens_the_same_accounts_as_one_that_was_not`, in `two_bank_stories.rs`. In one seed of 24 the simulator restores its
own copy of each bank before every entry, and compares it with the replica afterwards. That alone missed this bug in 2,400 seeds, since so few entries read the field before they set it. So it also compares
all that `Debug` shows of the copy before and after a restore, which finds a field that is left out whether or not anything reads it: 12 of the first 300 seeds fail under `sim/planted/inner/field-left-out.patch`.

**Cost.** Some ten bytes in a snapshot, and so a new version of the replica's folder.
