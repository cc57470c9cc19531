# A chain of tables across banks was freed a round trip at a time

**What happened.** Each change of home along a chain costs a message and a log write. 10,000 of them took 16.5 s on one
machine, so 1.4 ms more for each would have missed the 30 s in which such a chain must be freed.

**What found it.** That arithmetic. No run missed the limit.

**The fix.** A reference carries how deeply its table is nested. Past 64 levels, a table is opened at the home of the
deepest table in it, by an errand like the one that fetches references. A chain then changes home at most 64 times, and
shallow tables, popular ones included, are homed as before. The price is a round trip between banks in each such put.
The same chain was then freed in 3.7 s, against 2.5 s with one bank (one run each, on a less busy machine than the
16.5 s).

**Regression test.** `contents::so_is_one_whose_links_alternate_between_banks` in `crates/cli/tests/end_to_end` bounds
the changes of home. Its `hops` now count changes of the putting worker's bank, which is what they were before. The
simulator opens half of its nested tables by errand.
