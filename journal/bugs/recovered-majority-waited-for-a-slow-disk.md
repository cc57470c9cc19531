# A majority whose disks had recovered waited for one that stayed slow

**Found by** a tester of [the fix that caused it](no-leader-on-slow-disks.md).

**How it showed.** All syncs took 4 s, and two of three disks recovered during an election. The bank had no leader for another 12 s.

**Cause.** An election was not tried again while any replica was writing, even one whose vote was not needed.

**Fix.** A replica whose last write was quick does not wait for a writer if those that are idle would elect it. In the crate's simulation:

| who waits for a writer that is not needed | worst of 150 recoveries | over 5 s | worst of 144 elections where all stay slow |
|---|---|---|---|
| every replica, as before | 11.0 s | 7 | 36 s |
| **one whose last write was slow** | 5.7 s | 2 | 36 s |
| none | 4.0 s | 0 | 191 s |

**Cost.** None. What is left is that a replica learns of its disk's recovery only by writing, so it may still wait for one write of the slow one.

**It could wait for two,** as a seed of that test showed once a bank's founding took one more message. All three stood at once, the slow one stood again when its vote was saved, and the others waited for that write too: 9.0 s. A replica now waits for an unneeded writer only once between two writes of its own.

**It now writes in order to find out.** A replica that waits only because its own last write was slow syncs an empty record, at most twice in a term. The first may end just as the disk recovers, and more gained nothing.
Each can hold up its vote by one write, so a disk that syncs within P5's 250 ms never does it. The worst of the 150 recoveries fell from 5.7 s to 5.01 s, and the next to 4.0 s.
In both of those the slow replica had already been elected. A leader's patience of 4.5 s instead of 5 did not bring the worst under 5 s, so we left that. The script for real processes showed nothing with this change or without it.

**Test.** `a_majority_that_finds_its_disks_recovered_does_not_wait_for_one_that_stays_slow`.
