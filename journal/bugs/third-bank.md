# A bank that was rolled back could close a job by way of a third bank

**What happened.** Beyond the failure model, where P7 still forbids a wrong `done`. Bank 2 gave some tasks to bank 1, and then all its
disks were rolled back. It ran those tasks itself and returned their credit to bank 0, which had seen nothing of the lost history. Bank 1
halted it 3 ms later. But bank 1 returned the same credit too, and the job was `done` with a task unfinished.

**What found it.** Seed 182162 of the simulator, the only failure in its second 100,000. We had [known of the gap](second-history.md),
and had left it because 7,172 runs beyond the model had not shown it. That was the wrong call.

**The fix.** Disks can be rolled back unnoticed only if most of a bank restarts. So a leader whose process has not seen the bank at work
puts the bank *in doubt*, in the log. It then sends and takes no batch until every other bank has shown which of its batches it holds, and
which banks it knows (`teller/doubt.rs`). The cost is that after a power loss, one unreachable bank stops all traffic between banks.

**A second bug came out with it** (seed 6898, P5). A leader noted which batch to expect when a link opened. If an earlier link's batch was
applied after that, and the sender heard so before it sent anything, the leader waited for ever for a batch that it had. Holding batches
back made that likely.

**What remains.** A replica that sees a leader for 2 s takes it that the leader's doubt is in the log. That is a use of a clock, though
only beyond the model.

**Regression test.** `a_restarted_bank_returns_no_credit_while_a_witness_is_out_of_reach` in `sim/tests/stories.rs`. The second bug has only
its seed.
