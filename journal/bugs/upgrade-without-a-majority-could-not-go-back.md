# A bank that could not start under a new release could not go back either

**Found by** a model that tested the operator's tools.

**How it showed.** One replica missed the stop, and another's disk was lost. The third converted its state, and each release then saw one seat with data.

**Cause.** A replica deleted its portable state as it opened it, before it knew of any majority.

**Fix.** The file goes just before the first write to the new log. There is none without a leader or a roll call, so the old release can still start the bank and stop it properly.

| option | |
|---|---|
| Count an outdated log as a seat with data | It may be ahead of the portable state, if a stop was given up. |
| Keep the portable state for good | It overrides the log, so a restart would undo confirmed work. |
| Keep it until the first write | Taken. Until then the replica has promised nothing. |

**Cost.** A replica that is restarted before then converts its state again.

**Test.** `a_bank_that_cannot_start_under_this_release_can_go_back`.

A first try deleted the file at any write. But a replica with a restart token repeats its term as it starts, which the test had not shown.
If an election behind the barrier has raised that term, the write is real, and that replica still cannot go back.
