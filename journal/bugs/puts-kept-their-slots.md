# Puts that waited for a stopped bank stopped every job

**Found by** lines of nested tables in the simulator, under which one of three banks stopped. In 1 of 70 seeds a new job ran no task for as long as that bank was away.

A deeply nested table must have the home of one inside it, so its put needs a reserved id of that bank. It waited for that in its slot, and went on waiting when its run was abandoned. Each rerun of the line took
one more slot. A put that opens its table's account itself waited in the same way, for that id or for the save of a table inside.

**Fix:** such a put leaves its slot after 250 ms, as a flush does, and gives `Cancelled` once its run is abandoned.

Only `--waiting-tasks` runs can be out of their slots on one worker, since each keeps a thread or a prover. The next still waited in theirs, as its author saw by reading.
A run that has waited in its slot for a table's home for 3 s, while its worker has a lease, is now abandoned, and its task runs again without blame.

A small put that had its copies within the 250 ms then told its home of them in its slot, and kept that if the home had just stopped. A tester of the fix found that. Now only a put at the worker's own bank stays in its slot at all.

**Tests:** `small_puts_whose_home_stops…`, `puts_that_wait_for_a_stopped_bank_keep_no_slot_and_end_at_a_cancel` and `more_puts_that_wait…` in the end-to-end tests' `outages.rs`.

**Cost:** such runs lose what they had done, and take their turns in the slots for as long as the bank is down. The simulator's puts still wait in theirs.
