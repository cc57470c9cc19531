# Marks: a second witness for `done`

## The problem

Replicas that were restarted one by one onto a build with another order of handing out tasks gave a wrong `done`: 8,951 of 9,000 tasks in one run, and 10,125 in another.
A worker names a finished task by the number of its delivery, and the new leader had given that number to another task. So the bank took back the shares of a task that had not run,
and ran the finished one again. Credit was conserved throughout. It proves that nobody holds a task, and not that the right tasks ended.

## The design

Each spawn draws a random mark, and a job or scope is over only if its marks add up to zero. [The concepts](../docs/concepts.md#a-second-witness) have the rule. A false alarm would fail a job
after hours, so each choice below went to the option with the fewest places that must remember something. Only the one that was chosen was built.

| question | chosen | against |
|---|---|---|
| What is compared? | A wrapping sum of random marks. | Counts miss one task lost and another doubled, which is the very bug. Xor misses a task that counts three times. |
| Who takes a mark away? | The thread that ran the payload, in the call that counts the task. | The bank would take away the mark of the task that it believes has finished, and agree with itself. |
| Who adds it? | The worker's state, when a run hands it children: at a finish, a flush, a sending ahead or a time limit. The simulator runs this code. A burst adds those that it runs itself. | Adding in `spawn` needs an undoing wherever a run takes a child back: over a limit, a repeated tag, a repeated wait, a scope that is not filled, a limit's replacement, `exceed_limit`. The simulator runs none of those. |
| To which sum? | Only to that of the innermost scope, or else the job. The sum of one that ends early is never looked at. | With every task in its job's sum as well, each drop in a cancelled scope would have to report, from workers, channels, batches and the disk, where tasks go unread. Now none does. |
| How does a new scope get its sum? | The worker adds up the members, and sends that with the continuation. | The bank could move each member's mark as it encloses it, but would then vouch for its own reading of the list. `last-member-left-out` would pass. |
| How wide? | 32 bits. A job that has a fault passes once in four billion. They fit in the padding of a packed child. | 64 bits double the bytes, and take a worker's `Call` over the 128 bytes that are moved without `memcpy`. |
| Tasks from before an upgrade? | Their marks are zero, and so are the stored sums. Their descendants are witnessed. | A flag for each job. |

The bank changes a sum in three places: for a flush whose name is new, for the duplicates of unique tasks, and in a graph of waits. A task counts in its job's sum while the graph has it.

## What the marks catch alone

**The mixed builds.** fac8da89 with only the marks added, restarted onto the same with deliveries reversed, under `bench search --tasks 9000 --depth 60 --task-ms 5 --tables 0`:
of 30 runs, 7 failed with `the runtime is at fault`, 23 were exact, and none was `done` and wrong. Without marks 4 of 14 had been. Of 20 restarts onto the same build, none failed.

**Planted bugs.** `allback-sim --unaudited` looks into no bank, and judges only the verdicts that clients read. Of seeds 0 to 299:

| planted | failed by the marks | `done` and wrong | |
|---|---|---|---|
| `done-in-transit` | 167 | 0 | |
| `inner/flush-doubled` | 116 | 0 | |
| `loans/returned-and-claimed` | 212 | 0 | |
| `loans/claim-by-content` | 4 | 0 | In 14 more a worker panics. |
| `time_limits/nothing-runs-instead` | 155 | 0 | |
| `goals/goal-stays-in-scope` | 67 | 0 | |
| `shared/recalled-goal-is-lost` | 33 | 0 | |
| `shared/taken-back-counts-as-run` | 45 | 0 | |
| `marks/another-task-finishes` | 107 | 0 | Like the mixed builds. |
| `marks/last-member-left-out` | 269 | 0 | |
| `marks/spilled-twice` | 22 | 0 | |
| `marks/children-ahead-dropped` | 156 | 0 | |
| `marks/returned-task-lost` | 194 | 0 | |
| `removals/lost-work-forgiven` | 20 of 80 | 0 | With `--removals` and the full checker, which first saw the marks' verdict. Unaudited seeds showed nothing. |
| `removals/lost-member-forgiven`, `ack-before-replication`, `reclaim-without-fence`, `inner/hash-order` | 0 | 0 | No client read a wrong verdict in these seeds, so they show nothing either way. |
| `time_limits/limit-cuts-flush` | 0 | 0 | In 64 a worker panics first. |
| `goals/deepest-keys-missed`, `goals/owners-chosen-again` | 0 | 35, 31 | **Missed.** Two spawns of one key are two tasks with two marks, and each runs once. |
| `shared/lemma-on-disk-missed`, `shared/cancel-takes-goal` | 0 | 13, 7 | **Missed,** likewise: a goal is expanded again, by another spawn. |
| `result-lost` | 0 | 47 | **Missed.** No task is lost, and results have no marks. |

`goals/lost-keys-ignored` and `goals/owner-retires` were not tried, and are of the kind that is missed. Nor was `stories/deliveries-renumbered`, which seeds do not meet.
The marks also trust a bank that calls a new key a duplicate, and the few lines between `spawn` and the hand-over. Clean-ups have no verdict, so only their scopes are checked.
`sim/planted/run` demands that the marks alone catch the first thirteen.

## False alarms

Any alarm fails a seed, even beyond the failure model, where a job may otherwise fail. Only forged frames are excused. There was none in 2,000 seeds of the first version, nor in the stories and
their seeds of outages and removals. Nor was there later, in 1,000 plain, 1,000 with `--removals`.

Reading the code found two that no seed can meet, and each has a test. A scope that had gone ahead and was undone left the marks of its unique tasks in the job's sum.
And a clean-up that waited for a goal, which is an error, also blamed the runtime.

## The cost

fac8da89 against itself with only the marks added, in turns, on 4 cores of a busy machine with 32. Medians, with the range.

| | without | with | |
|---|---|---|---|
| `uts --tree T1L`, one slot: all samples of `perf` for each in the hash and the payload's check, which did not change (3 pairs at once) | 2.33 (2.32 to 2.35) | 2.37 (2.32 to 2.39) | +1.5% |
| `uts --tree T1L`, a local cluster: CPU seconds (10 pairs) | 21.4 (19.7 to 25.0) | 22.1 (19.8 to 24.8) | +3.1%, within the noise |
| `scatter --tasks 1000000`: bytes on loopback for each task (5 pairs) | 409 (405 to 412) | 421 (421 to 429) | +3.0% |
| the same: CPU seconds | 6.9 (6.6 to 7.3) | 7.2 (6.8 to 7.6) | +3.8%, within the noise |
| the same: thousands of tasks a second | 381 (359 to 424) | 377 (313 to 453) | |
| the `search` above: bytes for each task (5 pairs) | 256 (248 to 272) | 283 (208 to 292) | within the noise |
| the same: thousands of tasks a second | 16.0 (13.4 to 18.0) | 16.2 (12.4 to 18.3) | |
| `lemmas --banks 2`: thousands of tasks a second (one pair only) | 81 | 75 | Each scope now gets a report. This needs a quiet machine. |

The machine has no counter of instructions, and its speed varied by a quarter. The first row cancels that. A task takes 4 more bytes wherever it is encoded, and 120 in place of 112 while it is loose in a bank's memory.

**A wrong guess.** The loop that adds up a tiny task's children looked like half of the cost. A running sum in the stack gave 2.37 too (2.34 to 2.41), and had five places to keep right, so the loop stayed.
