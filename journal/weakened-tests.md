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

## With the one test for "saved"

A model that had written none of them read the changes to fault tests. **One was weaker:** `--successors` demanded a release only with three well successors. With two, the manual promises one within 30 s,
and only the simulator's notice of 10 s prevented it. It now gives 30 s there, and demands the release.

The others stand. The store's stand-in now begins a refused put anew, so it would not show a needless refusal. The test of an offer to a frozen job no longer stops its home, and that of a kept table starts its new disks earlier.

## Two changes to the outside check

- **Its clients had got 150 s to finish, for 30,** since one may just have begun a trial, which may take 120 s. That also gave 150 s to a client that hung as it tidied up. The 30 s are back, and are extended only while a client says that it is in a trial.
- **P1's judge left out what a lost bank had announced** of a job that a repeated submit made anew elsewhere. It now does so only if every task had a completed run by then, so the first job's `done` is judged too.
