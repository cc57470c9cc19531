# A cancellation was never forgotten after two removals

**Found by** `--removals`, seed 5003110: a bank still had a cancelled scope 30 s after everything had ended.

**Cause.** When a removal is complete, the first bank tells the others which of the removed bank's scopes are still being cancelled. The copy for a bank that was retiring meanwhile was parked, and later
passed on to that bank's successor, which is the first bank itself. It took its own old list for the truth, dropped a scope that it had cancelled since, and so never told the others when that closed.

**Fix.** That list is not passed on, like the other parked news of cancellations.

**Test.** `a_cancellation_is_forgotten_though_one_bank_was_written_off_while_another_retired`, in `removal/stories.rs`.

**Cost.** None.
