# A spare that died as it took a seat stopped its bank for good

**Found by** a model that tested [a fix that we undid](lagging-spare-outlasted-the-notice.md).

**How it showed.** The only seat of a bank was drained, and the spare was killed half way. The bank never served again, though the old replica ran with all the data. The same held for two seats of three.

**Cause.** Joint consensus needs a majority of the old seats and of the new, and had no way back.

**Fix.** A candidate stands before the old seats alone if their votes prove that the entry which ends the change was never committed: it has no such entry, or it made that itself and has none of a later term. The winner drops the entry, and names the old seats.
A leader now appends the end only once most new seats have the start. Until then any old seat can take the change back, also after a restart of its process.

**Wrong guesses.** To go back only while no end is in the log passes the first script, but leaves nearly the same window. To append the old seats behind the end loses an entry, since a follower may apply the end alone.
`models/src/take_back.rs` shows that, and that both conditions on the end are needed.

**What is left.** New seats that may know of the end's commit could be serving behind a cut, so no rule lets the old ones go on. From then on the spare's loss is that of a seat, even if the old replica has yet to exit.
The bank also still waits for the spare if the leader that appended the end dies too, or if most old seats lose their votes.

That is a wait, and neither a loss nor a wrong answer: the bank goes on when the spares return. No rule can end it sooner. The old seats that are left see the same if the leader has committed the end,
and now confirms jobs with those spares behind a cut. After a power loss they cannot know that either. If those machines never return, most of the bank's seats have lost their disks, which P7 does not cover.

**A change of one seat of three had the same hole.** It needs no word from the spare, so it ended though the spare had died. The leaver was released, and the bank was left with two disks.
Now every replica remembers who has handed over which seat. That replica is released only once the seat's holder has saved the end of the change, and until then may succeed the holder in spite of its notice.
To take such a change back inside joint consensus would need a new proof. To release nobody while any seat is silent would hold up spares too.

**That memory was first the process's own,** so a leader that had started from a later snapshot took the leaver for a spare, and released it. Now each change of configuration lists the hand-overs that are still open, and so every snapshot has them.
A leader that merely knew that it might have missed one would have had to hold up every spare, and could not have given the seat back.
The list first went by ids. A leaver that lost its power meanwhile came back under another, and at its next notice was released with the bank on two disks. So it goes by addresses.

**Cost.** A round trip more for a change of most seats. A spare that is silent for a second during one has to begin it again.

**Tests.** `the_only_seat_stays_if_its_spare_fails_…` and the five after it in `crates/consensus/tests/notice.rs`, and `models/tests/take_back.rs`.
