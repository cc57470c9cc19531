# A shipped small job lost the slot that was kept for it

**Found** by a model that ran real searches. 15 of 32 small jobs waited 8 to 12 s.

**Cause.** A shipped task first fetches its program, and a run that waits for bytes leaves its slot. A long task took it.

**Fix.** A kept slot that is left goes only to light jobs. It may so be idle for the time of the wait.

**Test.** `a_light_run_that_waits_for_bytes_leaves_its_kept_slot_only_to_light_jobs`.
