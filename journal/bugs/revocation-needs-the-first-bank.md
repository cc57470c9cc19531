# After a revocation, every worker needed the first bank

**Found by** a tester of the operator's tools.

**How it showed.** If the first bank went down while they drained, the workers of a healthy bank left it, and ran nothing until the first was back.

**Cause.** One message stood for a retirement and for a revocation, and after either a worker asked the first bank where to go.

**Fix.** A revocation has a message of its own, `Rejoin`, after which the worker joins its own bank again, as after a fence.

**Test.** `a_worker_that_first_hears_from_its_bank_after_a_revocation_takes_a_new_secret` expects that message, and `a_dismissed_worker_drains_and_needs_no_other_bank` has the worker's side.

**Cost.** A new message.
