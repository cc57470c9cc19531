# Puts that waited for a stopped bank stopped every job

**Found by** lines of nested tables in the simulator, under which one of three banks stopped. In 1 of 70 seeds a new job ran no task for as long as that bank was away.

A deeply nested table must have the home of one inside it, so its put needs a reserved id of that bank. It waited for that in its slot, and went on waiting when its run was abandoned. Each rerun of the line took
one more slot. A put that opens its table's account itself waited in the same way, for that id or for the save of a table inside.

**Fix:** such a put leaves its slot after 250 ms, as a flush does, and gives `Cancelled` once its run is abandoned.

**Test:** `puts_that_wait_for_a_stopped_bank_keep_no_slot_and_end_at_a_cancel` in the end-to-end tests' `outages.rs`.

**Cost:** none. Like runs that wait for bytes, only so many of these can be out of their slots on one worker. The simulator's puts still wait in theirs.
