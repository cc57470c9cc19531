# A bank that was rolled back could close a job by way of a third bank

**What happened.** Beyond the failure model, where P7 still forbids a wrong `done`. Bank 2 gave some tasks to bank 1, and then all its
disks were rolled back. It ran those tasks itself and returned their credit to bank 0, which had seen nothing of the lost history. Bank 1
halted it 3 ms later. But bank 1 returned the same credit too, and the job was `done` with a task unfinished.

**What found it.** Seed 182162 of the simulator, the only failure in its second 100,000. We had [known of the gap](second-history.md),
and had left it because 7,172 runs beyond the model had not shown it. That was the wrong call.

**The fix.** Disks can be rolled back unnoticed only in a [roll call](../replica-restart.md). After one, a bank is *in doubt*: it sends
and takes no batch until every other bank has shown which of its batches it holds, and which banks it knows (`server/doubt.rs`). The
roll call's term is in the log, and so is the last one that was vouched for, so each leader can compare the two. The cost is that after a
power loss, one unreachable bank stops all traffic between banks.

**The first fix was wrong in three ways.** It put a bank in doubt if its leader's process had never seen a leader last for 2 s. A review
suspected each of these, and a story then showed it:

- A leader that froze before it logged its doubt lasted 2 s all the same, and its successor had none.
- When two of three replicas restarted and the third won the roll call, it had none either, though its log could be the stale one.
- A bank vouched by the batches that it had applied, while one of the lost history was still on its way through its log.

**Another bug came out with it** (seed 6898, P5). A leader noted which batch to expect when a link opened. If an earlier link's batch was
applied after that, and the sender heard so before it sent anything, the leader waited for ever for a batch that it had. Holding batches
back made that likely. The count now belongs to the other bank, and not to a link.

**What remains.** A bank that joined during the lost history, and that no other has heard of, is not asked. It halted the rolled-back bank
only once it reached it, and [now does so by way of any other](forgotten-newcomer.md).

**Regression tests.** The six stories in `sim/tests/doubt.rs`. Each fails under a patch in `sim/planted/stories`.
