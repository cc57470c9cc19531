# A full worker on trial passed for a barred one

**Found by** the simulator, in seed 366 of `--weather`. A worker that was well again got 128 of its 300 tasks.

**Cause.** While its slots are full, a worker on trial takes only every other task. Its bank took such a refusal to mean that its slots were of no use, and told the others that it had none.
That lasts for 250 ms of the log's clock, which stands still while nothing happens.

**Fix.** A refusal counts only if a slot is free, or the worker is barred. It costs nothing.

**Test.** `no_machine_that_is_unwell_costs_a_search_and_none_that_is_well_stays_out`.
