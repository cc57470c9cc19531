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

## It came back, in three ways

An outside check freed a chain of 25,000 links in 40 s, without any fault. Each link contained the link before and, by turns, a still
deeper table of one of two banks. "Beside the deepest" bounds the changes of home on the deepest path, and on no other. Looking for the
class, we found two more ways to pay a message for each link. A pin forgot how deep its table was, so a chain that was pinned every 40 links never
counted as deep. And a link whose share of the next was another bank's note sent it there and back, although both had the same home.

**The fix.** A deep table is homed at the *lowest* bank among its deep references ([the rule](../../crates/protocol/src/nesting.rs)), so homes only ascend along any
path. Pins and tables keep the exact depth of what they hold. And a home swaps other banks' notes for its own when it opens a table.

We also weighed a limit on the changes of home, enforced at `put`, which would refuse an honest chain for where its tasks happened to
run; and homing every deep table at the first bank, which running tasks otherwise do not need.

**Regression tests.** Three in `contents.rs` count the messages that free 600 links: 598 to 600 before the fix. A test beside the rule draws random structures.

## At full size, with every sync real

The 25,000 links and their towers are 125,144 tables. They were freed in 3.2 s, on a machine with a load average over 100 (one run of the test in `contents.rs`).

Their 250,000 files were another matter. An earlier run, with syncs stubbed out, had deleted them in 26.7 s, but files that were never synced have no blocks to free. This disk takes 0.8 to 1.2 ms to
discard the block of each, and 0.16 to 0.3 ms with eight threads. Each worker deleted one file for each trip to its blocking pool, and the two managed about 2,700 a second. They now delete many on each trip,
on eight threads that puts do not wait for, and managed about 5,100, which is what the disk gives a plain program. At that rate these files still took about 50 s.

Small copies now [share files](../packs.md), and the same 250,000 were gone 2.0 s after the job was deleted. The test runs with all the others.
