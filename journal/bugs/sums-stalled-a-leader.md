# What was owed after an outage stalled a leader

**Found by** a model that tested the banks.

**How it showed.** One bank finished the members of a million scopes while their home was paused. When that was back, the first one's leader computed for 400 ms without serving.

**Cause.** One entry encoded all the sums.

**Fix.** 32,000 go at a time, unless one of the two banks is being removed.

**Test.** `very_many_sums_are_sent_a_part_at_a_time`.

**Cost.** A million sums take 32 entries.
