# An escrow whose scope is cancelled

The fix for [a cancellation that waited for a save](bugs/cancel-waited-for-a-save.md) needed a second fix, and then [lost proofs](bugs/cancel-lost-in-an-escrow.md) all the same. So we looked for a rule in place of a third.

An escrow exists because its members need a table that may be lost. Once their scope is cancelled they are all dropped, and nobody needs it: a result never names an unsaved table.
That is the reason why a paid escrow counts without a save. We had made a curtailed one wait to be paid, but its last member's return proves nothing that was not known already.

| option | for | against |
|---|---|---|
| Undo curtailing | Least code. | Rivals search on for the whole save, 20 s in one scene, and later cancellations win for that long. |
| `cancel_scope` waits in its call until the escrow is firm, as `flush` does | No pen ever has a cancellation, and the order is right by definition. | The same 20 s, and a timer that fires meanwhile still takes the proof. It only renames the bug. |
| Announce the cancellation to the scope's home, which holds later ones back | Exact in a line too. | A scope must keep a second set of results, in cuts and hand-overs as well, and hear when the escrow is void. The timer would wait for a paused member. |
| **A curtailed escrow passes every report on at once, and is never void by itself** | No new state or message. At one bank the cancellation reaches its scope in the entry that commits it. | One message for each change of bank in a line. |

We had turned the last one down before, since a scope could be cancelled by a task that never counted. That holds only if the escrow can still be void.

What follows from it:

- **A cancellation from outside curtails too.** It used to make the escrow void, which dropped a proof that was on its way out of an inner one.
- **An inner escrow is curtailed with the outer only if they are in one scope.** Otherwise it is void, so that its own scope is warned and no continuation runs on half.
- **Its understudy stays while the outer escrow is open,** only for its share of that: late reports must go that way, since the outer can still be void.
- **A bank that retires waits for such an escrow,** before it says that it is vacated. To void it would drop counts, and to hand it over would need a new record.
- **At most 256 reports of a pen go on in the same entry,** and the cancellation. The rest count as late. Deferred lists take turns, so a cancellation among them could have been overtaken.
- A cut needs nothing new. It has the understudy of the outermost open escrow, which is either not curtailed or in a cancelled scope.

The exhaustive model of escrows has no cancellations of this kind.
