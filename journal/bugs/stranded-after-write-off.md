# A lost bank's workers never joined another, if the first bank had moved since

**Found by** a tester of the operator's tools.

**How it showed.** A bank was lost, the first bank's seats were moved to spares, and the lost bank was written off. Its worker dialed the old addresses for ever.

**Cause.** Only a worker's own bank told it where the first was. It did ask the first bank every 3 s, but each time on a new line, and forgot what that had learnt.

**Fix.** It keeps one line for as long as it has no lease, and takes that line's addresses for its own.

**Test.** `replicas::a_lost_banks_worker_finds_a_first_bank_that_has_moved_since_the_loss`.

**Cost.** The workers of a bank that is down each keep a connection to the first bank, where they opened one every 3 s.
