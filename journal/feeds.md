# Telling workers what changed

## The problem, and how we knew

A leader had six ways to pass news on, each with its own record of who had heard what: bounds (changes, and a list once a second), keys (a version for each bucket), disks
and task types (the whole list again), the directory, and cancellations (the whole list again, to everyone). The last was also a measured cost: a worker with no task at all received
99 kB/s beside a job that cancels scopes, against 0.25 without.

## One feed for each bank

Keys, disks, types and bounds are now [facts](../crates/protocol/src/feed.rs) in one feed, which a leader publishes and other leaders copy. A listener has one cursor for each bank.

- **Versions are the log position at which a leader began, and a count.** So they rise from leader to leader with nothing in the log, and a worker that changes links is sent only what it lacks.
  That they only rise matters for safety: a worker that seemed to come back could have its old loans taken twice.
- **Removal is a listing of what is left, and not a tombstone.** We designed tombstones first. They must be pruned, so a listener that is further behind needs a listing anyway; and with pages and
  a relay, a listing that is newer than its page could withdraw a worker that a slower relay then brought back. A listing only on the last page has neither fault. It costs about three bytes
  for each of a bank's workers at a fence, and ended jobs are withdrawn once a second.
- The directory stays apart. A peer's answer to it is what ends a bank's [doubt](replica-restart.md), so it is no mere news.

This did not save lines: the general mechanism with its tests is longer than the two files that it replaces. It did make the disks' list travel as changes.

## Cancellations are not in the feed

A feed goes to everybody, and a cancellation should go to the few who hold the scope. So a bank counts each worker's tasks by scope, and tells it once: at the cancel, with a later delivery, or on a new link.

A bank does not know what a worker has borrowed. The options, which we reasoned about and did not measure:

| | why not |
|---|---|
| Do not tell borrowers | A prover would go on until its claim is given up, after 4 s. |
| The lender tells its borrower | Loans are passed on, returned and claimed meanwhile, and datagrams are lost: a second protocol. |
| Tell every worker that is busy | That is all of them. |
| **The borrower asks** | Chosen. One message outside the log, 10 ms after a loan of a job or scope that its last such message did not name. |

A scope can end within those 10 ms, so the leader remembers cancellations for a second. In the simulator, a bystander of 300 cancelled scopes receives under 100 bytes more than if none is cancelled.

## What went wrong

The first version also told a borrower of a job that was cancelled and over within one entry, as after a write-off. Before, nobody heard of those. A story in `sim/tests/removals.rs` counts on that stray running to its
read, and failed: its worker now restarted first. We had not run that file before merging. We restored the old behaviour and left the story alone.
