# A counter wrapped in silence

**Found by** a review of f82361c.

`cx.add("models", 2**63)` twice gave 0, and the job was `done`. Only Rust's documentation said that sums wrap, which the benchmarks' checksums relied on.

**Fix.** Counters are folded in one place, for a run, a burst, a commit and a report alike. A sum that outgrows 64 bits there becomes `Overflowed`, stays so in every later fold,
and fails the job by the counter's name at its home. A run that does not count takes its overflow with it. Checksums use `add_wrapping`.

**`add` and `max` on one counter** gave a value that depended on which came first, in each fold. Such a counter now becomes `Mixed`, and fails its job in the same way.

**Tests.** `odd_uses::a_counter_that_overflows_fails_its_job_by_name`, and the stories `a_sum_that_overflows_only_at_home_fails_its_job_by_name` and `a_counter_that_is_changed_in_two_ways_fails_its_job_by_name`.

**Cost.** Three more kinds of counter in messages and snapshots. A Rust program that relied on wrapping must call `add_wrapping`.
