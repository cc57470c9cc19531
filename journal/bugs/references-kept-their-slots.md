# Tasks that asked a stopped bank for references stopped every job

**Found by** reading every wait of a task, after the black-box check had seen workers restart themselves in outages, for tasks that "do not return".

`cx.references` asks the table's home. It waited for that in its slot, so a few such tasks took all the slots of the other banks' workers for as long as that bank was away.
If the list was long, or gave no handles, it then asked its own bank, and that wait did not end when the run was abandoned.

**Fix:** both waits leave the slot after 250 ms, as [a put's](puts-kept-their-slots.md) do, and give `Cancelled` once the run is abandoned.

**Test:** `tasks_that_ask_a_stopped_bank_for_references_keep_no_slot_and_end_at_a_cancel` in the end-to-end tests' `outages.rs`. It covers the first wait. The second needs a bank that stops between two messages, and has no test of its own.

**Cost:** a timer for each question to a table's home, which was not measured.
