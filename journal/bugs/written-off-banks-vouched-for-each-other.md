# Two written-off banks let each other in

**Found by** a model that tested [an earlier fix](written-off-bank-confirms.md).

**How it showed.** Banks 1 and 2 were killed and written off, and started again while the first was down. They gave a lost job's result, and confirmed jobs that then vanished.

**Cause.** A bank took any other's welcome as proof that it was still a member.

**Fix.** That is now a message of its own, which a bank sends only once it is sure of itself.

**Cost.** Banks that were all down wait for the first. [The journal](../written-off-banks.md) has the options.

**Test.** `banks_that_were_both_down_do_not_assure_each_other`.
