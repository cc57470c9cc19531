# `finish_put` confirmed a table that had no copy

**Found by** a model that tested the tables.

**How it showed.** A task worked on after `start_put`, while the three machines with its copies were replaced one at a time. `finish_put` succeeded, and the job waited for ever.

**Cause.** Home heard of the copies only at `finish_put`, which passed the old list on unchecked. Until then they were not repaired, counted or handed over.

**Fix.** Copies that nobody has come for within 200 ms are reported all the same. A put that began over 2 s ago asks home whether it has three sound copies, and makes those that are missing.
Home used to answer that question with `Recorded`, which a late answer to the report could have passed for. It now answers with a placement that needs nothing.

**Test.** `a_put_that_is_finished_late_has_its_copies_though_their_disks_have_all_gone`.

**Cost.** One more round trip to home for a put that takes over 2 s. If a putter without a disk has made copies anew, home learns of them only from their disks' next audits, within 7 s.
