# Tests that were made less strict

A review of the history found these changes. Most have their old load and bound again. The others asked for more than [is promised](../docs/promises.md) now, take too long, or are known issues. Another model checked these verdicts by reading.
The times are from single runs of a development build on three busy cores.

## Restored

| commit | what had gone | now |
|---|---|---|
| 5cd42690, c95034f9 | The simulator did not compare a bank across a stop if it had a cut, or tasks on disk. | It always compares, also the bytes of those tasks. It leaves out six fields: where the tasks lie, and a cut's pages and stage. |
| dee5def1, 08eb49ba | Write-offs and outages were tried only with `--one-home`. | The five scenarios have twins among `homes-*`. `outages.rs` has the default homes, also with the job's own home stopped, and three cases with one home. |
| ed5dd9b1, 96509fb5 | Chains crossed banks less. | Half of the check's chains and towers hop by key. The crossing chain is 5,000 deep again. One of 50,000 takes ten minutes, too long for CI, where large machines used to run one. By hand it was right. |
| 4ce30504 | The story of a drain had one disk, and no second worker. | Another has four disks and three copies, and the drained worker stays away. |
| 4ac57d7e | A late run had to move in only one seed of eight. | It must in three, and does in five, eight and seven. The upper bounds hold for every seed. No promise gives a slow worker a long task. |
| 3141abc6 | Runs that end together were tried only at 2 MB/s. | The story has the script's 1.5 MB/s too. The script itself passes, with 4.2 s. |
| 9a978ac4 | A zipped package lost its `.env` and PEM key. | They were back already, and the test shows that neither travels. |
| 9a978ac4 | The script for a changed module was deleted. | Its bug is fixed: it passes, and `test_whole_scripts.py` makes the same change. |
| 50cd5883, 91515de8, c8f47b23, b7635b5d, dee5def1 | A hanging leaf, a panicking task, a bound on a bank's bytes, and a job of two types. | 02d353fe, 180e3b33, 3a896ec9 and 1e98aeeb had put each back. |

## Below P5's floor

These scripts asked for 5 s on disks and links below the floor, and their successors had no limit at all. The floor was itself added because they failed, so three have a limit again.

| script | it now | the test's limit |
|---|---|---|
| `slow_syncs.sh` (27687ee7): syncs of 3 s | passes | Still none at that pace: the test has two tasks, and so several syncs in a row. It has 5 s at 240 ms. |
| `slow_link_between_replicas.sh` (27687ee7): 1 MB at 0.25 MB/s | fails, with 9.1 s. The task must reach a follower and a worker over one link, which takes 8 s. | 5 s for each task beside what the bytes need, and 5 s in all at 2.1 MB/s |
| `slow_disk_holds_up_a_hand_over.sh` (27687ee7) | is a known issue again | 5 s in `sim/tests/removals.rs`, but only for the first try |
| `slow_disk_holds_up_an_election.sh` (27687ee7) | is a known issue again | 8 s in a story of the consensus, which needs up to 5.7 s |
| `disk_turns_slow.sh` (3141abc6): 2 MB at 0.25 MB/s | fails, with 8.04 s. Only a put that always waits for its save could pass. | 5 s more than the bytes need, and 5 s at 2 MB/s |
| `slow_link_after_an_outage.sh` (3141abc6): 0.5 MB/s | fails, with 9.5 s, which is the time of about 4.7 MB | In the simulator, no gap of 5 s at that rate, and a verdict in 3 s at 2 MB/s. So the story is milder than the script. |

a7f7f83b removed the pacing of puts with its tests. That served only disks below the floor.

## Too long for CI

Since a7f7f83b a nested put [waits for its save](flat-unsaved-tables.md), and no speed is promised. We ran the old loads by hand, and CI keeps the smaller ones.

- **One braid of 25,000 links:** it took 34 minutes to make, with the disks in memory. Its 125,144 tables were freed in 1.6 s, and their files were gone within 7 s.
- **A relay of 20,000 steps** took seven minutes, and was right after 414 kills of workers and 206 of leaders.
- Its bound on fetched bytes held only while nested tables travelled unsaved. The line of plain tables has that bound now.

## Promises that were withdrawn

None of these was promised at 6b514bc1. But 2defbdd0 withdrew its promise together with its tests and a failing script, and b27cfb71 had replaced failure after three errors only 75 minutes before 501cb9ef.

- **2defbdd0: five tests that refused a task whose `Deserialize` reorders it.** A task [arrives as its own `Deserialize` reads it](serde.md). The documents promised the refusal for a while, but neither at f82361c nor at 6b514bc1.
- **5110d8cc: a try counts at any worker that stands no worse.** That rule [failed a sound job](parking.md#many-bad-tasks-on-a-busy-cluster), so its test had to go. The story that showed the slow parking still has its 1,500 tasks and 34 s.
- **501cb9ef: 20 s for a job that is meant to fail.** A task must be tried for as long as its job had run, so after a cut of 65 s the old limit demanded a broken promise. Only the rig's wait grew, and only while no other job is open. The judge's limits did not change.

## Not restored

- **03ae2928: a sound result of 10,000 items.** It is refused, which is now [a known issue](../known/programs/many_unwritten_fields.sh). The shortcut that read it gave wrong answers, and a try for each item takes quadratic time. The test has 10,000 items again for aliases, nulls and floats.
- **623ab8d3: 100 real workers on one core.** The script still fails, with 194 fences in one run beside a compiler. So it is [a known issue](../known/tables/fenced_without_a_core.sh) again.

## A scene that had gone unnoticed

`homes-stranded` failed at first, for two faults of the check that `loans-stranded` shared. Its trial did not record its references, so tables seemed to outlive them once the calm before the outage took over 30 s.
And its `submit` waited out the outage, since that asks the home of every table which the task contains, so the bystanders ran only afterwards. The tasks now begin before the outage, and the bystanders must end during it.

## Later changes, read by one who did not write them

One was weaker than it had to be. **`--outages` 904, "ran after its job was done" (f9aa92f8).** The old check was wrong. A run began at 13.32 s, waited for its save and gave way.
A second completed the task at 14.01 s, the job was done, and the first returned at 14.32 s. Nothing interrupts a run, so P1 held.

The exception let an abandoned run return late if any other had completed its task. But the checker demands just that of every task at `done`, so the condition was always true.
Suppose that a run completes and does not count, and the runtime then abandons the rerun and says `done`. Only the counts and the marks would have shown it.
Now the other run must have begun later, and have completed before the verdict without being abandoned. The trace of 904 is the same, byte for byte.

The others stand.

| change | why the old test was wrong | the new one |
|---|---|---|
| f9aa92f8: `--escrows` 103, "had room while tasks waited" | It excepted tasks that need memory or a whole worker, but took the bank's count, which [includes them](../known/README.md#without-a-test). | It leaves out a wide requirement only if every such task is needier. One on disk counts as waiting. |
| 25226fac, 99e8dcbf: `--turnover` 358 | It had a home keep what is inside an unfilled table, of which no home has been told. | The first commit alone let a table go that a live node held two levels up. The second holds nodes and pins to any depth. |
| 05a51c70: a cancelled `put_with` | A table inside an unsaved one may be lost with its putter. | It needs a nested table that has become a stub, and a fence. Any fence will do, but no check of P1 or P3 rests on that. |
| 7ca1adfa: `escrows-journeys` | A suspended or cancelled job keeps its results' tables, and the judge did not know. | Only those tables get more time: 30 s from when the job is deleted or replaced. |
| 6fee6447: the planned panic in `batches` | A backtrace's symbols passed for a leaked table. | It unwinds from the same place, and the limit on memory is the same. |
| 14401750: the relay | It ended before its first kill. | It is five times as deep, and demands a killed leader too. |
| 062cc5c3: two resumes of a rechecked job | A copy with unchecked runs is now refused. | They pass `resume_trusting` and assert the same. The refusal has a test of its own. |
| 22f9e4f2: a trusted liar | With three hosts, `done` was right if the liar was barred before it had counted. | It first shows that a lie has counted, and then demands the same failure. |
| d06b126c: a prover's kept table | A small table is counted only after 250 ms. | It waits for exactly one, where it took any number. |
| c8b7a682: Python's batches | They raced with the start of a process. | They wait for a marker, or for 2 s, and assert the same sizes. The bound on cost is the elapsed time, since 3 s let a doubled 0.8 s pass. |
| 2ca8ea3b: a held thread | A hold now begins only once the thread computes. | The thread spins until its hold lapses, and may use under half of that time. |
| 5d29184b: a table that cannot be saved | It stopped two disks milliseconds after the start. Until a worker hears of the fleet it may leave only 288 KiB unsaved, which the first table takes exactly, so the second put waited. The records fit that, but we did not reproduce it. | It first waits as its neighbour does, and asserts the same. That the news has come by then is likely, and not certain. |

**One is looser than it need be.** The outside check's rule for `report` first took only counted runs to be unchecked, and failed: a run that opts out is so from that call on, since it may flush. The field's documentation had not said that, and now does.
The rule now allows an excess of a task's opt-outs less two. But every opt-out before a second host's first is cancelled, so it could count from that one on.
