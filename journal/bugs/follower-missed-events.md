# `events --follow` missed events without a word

**Found by** a tester of the operator's tools. **It is partly open.**

**How it showed.** When a job with 100,000 tables was deleted, a follower printed one event in four.

**Cause.** A bank keeps 20,000 events, and frees tables faster than a follower reads. Nobody looked at the gap in their numbers.

**What was done.** The follower warns, with the number of those that it missed. It still misses them: a bank that waited for its watchers could be stopped by one.

**Test.** `known/tables/follower_misses_events.sh`, which is expected to fail, and finds no scene without the warning.
