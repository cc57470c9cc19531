# A rolled-back first bank took credit that came from a bank it had forgotten

**Found by** our own earlier notes, which a review of f82361c took up.

**How it showed.** Beyond the failure model, where P7 still forbids a wrong `done`. It was [written down](third-bank.md), and a story now takes such credit home. A bank joins and takes a task. The first bank and every other that knew
of the newcomer are rolled back, vouch for each other, and run the task again. The newcomer reaches one of the others but not the first, and passes work to it. That work's credit goes home, where it is out a second time, so the job can close with a task unfinished.

**Cause.** The first bank took word of a bank that it did not know for news, and added it to its directory. It halted only when the newcomer itself reached it.

**Fix.** The first bank admits every bank. So if another's directory names one that it has not admitted, or one calls that is enrolled already, it has forgotten something, and halts. And a bank now sends its directory before
any batch whenever that has changed, and not only at the next tick. A bank learns of another before it takes its batches, so by whatever way credit comes, word of where it came from is in the first bank's log before it.

**Test.** `a_first_bank_that_forgot_a_newcomer_halts_before_another_passes_on_the_newcomers_credit`, in `sim/tests/doubt.rs`. It fails under `sim/planted/stories/newcomer-is-news.patch`.

**Cost.** None within the failure model.

**What no fix can do.** While the newcomer reaches no bank at all, the others are in just the state, and get just the messages, of a cluster that lost its power at the time of their old disks. That one must go on (P7), so
they do too. None of the newcomer's credit comes to them then, and their `done` is true of the history that they have, though the newcomer may still be running a task a second time.
