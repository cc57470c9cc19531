# `events --follow` missed events without a word

**Found by** a tester of the operator's tools.

**How it showed.** When a job with 100,000 tables was deleted, a follower printed one event in four.

**Cause.** A bank keeps 20,000 events, and frees tables faster than a follower reads. Nobody looked at the gap in their numbers.

**What was done.** The follower warns, with the number of those that it missed. The 20,000 stay a [limit](../../docs/limits.md#the-cluster): a bank that waited for its watchers could be stopped by one.

**Test.** `a_follower_that_falls_too_far_behind_is_told_how_many_events_it_has_missed`.
