# `finish_put` returned on a copy that it knew to be lost

**Found by** a model that tested puts on real processes, in the layout for spot machines.

**How it showed.** A task's `start_put` had saved its table. Then the lasting machine was lost while its bank was down. `finish_put` returned with copies in the spot domain alone, though another lasting machine was up, and the job's result went with that domain.

**Cause.** A disk at a bank that is away counts for a put, since its putter can know that it is live. But for a table that was on record already, home counted the record's disks, whatever the putter said.

**Fix.** Such a disk counts only if this putter names it: in a report, in a request for disks, and when a further copy comes on record.

**Cost.** A put that is repeated from its start while that bank is away makes one more copy.

**Test.** `a_disk_at_a_bank_that_is_away_ends_a_put_only_on_the_putter_s_word`.
