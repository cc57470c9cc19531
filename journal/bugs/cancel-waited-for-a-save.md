# `cancel_scope` took effect only after a save

**Found by** a model that tested early puts, with no fault.

**How it showed.** A member of a scope put 100 MB on a slow link, and spawned two rivals. One found the proof and cancelled at once. The other searched on for 20 s, until the table was saved.

**Cause.** A cancellation is a report, and waits in the pen. The escrow is paid only once its members have ended, and that cancellation is what would have ended them.

**Fix.** Every member of an escrow is inside the scope that its pen's cancellation is for. So if the escrow counts they are cancelled, and if it is void they are dropped: no fate has any use for them.
The escrow is then *curtailed*. All banks drop its members, but still pass its reports to the pen, and it is paid when the last has gone. In a line that repeats, a link at a time.

Two things follow. A dropped member warns its scope that it will never finish, which would keep the continuation from running, so the pen leaves those warnings out. And a firm escrow has no pen to do that, so no other bank hears that a curtailed one is [firm](escrows-that-failed-or-held-a-job.md).

| what else we thought of | why not |
|---|---|
| Make the escrow void | Always right, but the rerun waits for the same save, and the proof must be found again. |
| Let the cancellation through at once | If the escrow is then void, a scope has been cancelled by a task that never counted. |
| Use the news of a void for it | Other banks throw away the reports of a void escrow, and the canceller's own counts may still be among those. |

**Cost.** One more message to each bank, for such an escrow only.
The exhaustive model of escrows has no cancellations of this kind.

**Tests.** `a_scope_is_cancelled_from_inside_escrows_whose_tables_are_never_saved` and `so_it_is_by_the_putter_itself`, among the escrows' stories.

**It was also a wrong answer.** A model that read the pen's code showed that later: while the cancellation waited, a timer's cancellation or a failed premise came first and took the proof away, and late results overflowed the scope.
All three of its scenes pass with this fix. A cancellation still counts only once the banks have dropped the escrow's members, so such a report can overtake it for that long, as it can one that is on its way from another bank.

That was itself a wrong answer, and [the rule has changed](cancel-lost-in-an-escrow.md): a curtailed escrow now waits for nothing.
