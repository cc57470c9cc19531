# A bank that was added while another was down made keyed jobs hang

**What happened.** With bank 1 down, bank 2 was added. Half of the workers moved to it, and from then on no job with keyed tasks finished. A tester of the operator's tools found it.

**The cause.** A new bank doubts, as one does after a power loss, until every other has vouched for it, and ignores batches meanwhile. The others did not know that.
They sent it workers, and then keyed tasks.

**The fix.** A bank says on each link that it trades, once it does. Until then the others treat it as down: it gets no tasks and no workers, and is left out of the circle. The doubt is as it was.

**The test.** `a_bank_in_doubt_is_given_no_tasks_and_no_workers`.

**What it cost.** One more message between banks, `Trading`.
