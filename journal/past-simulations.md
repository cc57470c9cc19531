# Past runs of the simulator

[Its README](../sim/README.md) says what the simulator does, and has its latest runs. A seed's run changes with the code, so these replay only at their commits.

## At d3f06fb

Seeds 600,000 to 699,999, at commit d3f06fb: **all passed**, in 72 s on 24 threads.

| | |
|---|---|
| simulated time | 289 hours |
| faults injected, their ends included | 3,368,611 |
| leaders elected; snapshots restored; identities fenced | 444,218; 133,020; 201,806 |
| jobs done; cancelled; failed | 807,285; 113,794; 65,262 |
| tasks completed; runs begun | 22,380,238; 23,576,709 |
| tables freed; copies repaired | 1,880,793; 19 |
| runs beyond the failure model; those in which a bank halted | 7,235; 1,257 |
| worst time to a verdict, by the clock of P5 | 4.11 s |
| worst time until everything was freed and forgotten | 7.70 s |

Seeds 700,000 to 999,999 passed too. Their worst verdict took 4.77 s of the 5 allowed, and one at an earlier commit 4.83 s. We did not trace those two; [other slow ones](bugs/late-fences.md) were a late election or late frames, and then a lease.

Earlier runs found these bugs:

- [Callers could not find a leader that had been a spare](bugs/followers-kept-the-leader-secret.md).
- [A leader crashed if it was deposed just as it would send a snapshot](bugs/snapshot-from-a-deposed-leader.md).
- [A bank that was rolled back could return the same credit twice](bugs/second-history.md).
- [It still could by way of a third bank; and a leader could wait for a batch that it had](bugs/third-bank.md).
- [It could count a task as finished that nobody had run](bugs/renumbered-deliveries.md).

## At 526fa875 and 52346ea8

At 526fa875, 40,000 new seeds ran in each mode but `--outages`, and 24,000 in that. Five failed. In four an orphan ran after a verdict for a loss that [no count showed](bugs/lapsed-claim-not-counted.md), which is fixed.
In `--hostile --seed 9118989` a short job took over 5 s on a cluster's only worker, since [turns began anew at each restart](bugs/turns-began-anew.md). That seed passes now.
At 52346ea8, 5,000 more in each mode and 3,000 with `--outages` all passed.

## Slow verdicts

One seed in 60,000 once took 5.23 s to a verdict, and another nearly did. Any change to the code reshuffles the seeds, so both schedules are now written by hand, in
`sim/tests/leases.rs`: [a slow election before a whole lease, and a dead worker's late frames](bugs/late-fences.md).

The stories in `sim/tests/channels.rs` give links a bandwidth, and hold a job's verdict against its own results and against other jobs' results and goals. Those in `holds.rs` do the same with slow disks. In two seeds of three, the window
of a [channel](channels.md) is so small that jobs overtake each other there, and have their windows shut.

## Planted bugs

Each planted bug is a patch in `sim/planted/`, so none is in a normal build. Those in `inner/` test the simulator's
other checks. Each must fail within 3,000 seeds, in the way that its patch names, or else fail the test that it names.
All 108 were last tried at 854a8a97. Two were missed, `lemma-forgets-provisional` by the seeds and `chunk-counts-twice` by a test that needs a race, and now fail a unit test each.

| planted | caught as |
|---|---|
| done with a task in transit | marks: they do not cancel |
| a free with a reference in flight | P3: a table was freed while a reference to it lasted |
| reclaim without a fence | P3: a table was freed while a live worker held it |
| an ack before replication | P7: a bank halted, having lost what it acknowledged |
| a result lost before done | P6: the job has the wrong results |
| a page of results in a file is skipped | P6: the job has the wrong results |
| a leaked table | credit: more is out than is held |
| a kept handle gets no share | P3: a table was freed while a live worker held it |
| a kept handle is never dropped | P5: tables are left after 30 s |
| a cancelled job is never forgotten | P5: it is left after 30 s |
| a rerun's flush counts again | marks |
| a fence requeues in hash order | P7: the replicas differ |
| a field is left out of snapshots | P7: a snapshot leaves something out |

Those in `marks/` lose or double a task while credit stays right. They run with `--unaudited`, which judges only the verdicts that clients read, so the runtime must
[catch them by itself](marks.md#what-the-marks-catch-alone).

Those in `goals/` break the rules of [unique tasks](goals.md).

Those in `unsaved_tables/` break the rules of [unsaved tables](one-put.md). Seeds catch most, and the stories in `sim/tests/stubs.rs` and `holds.rs` the rest.

Those in `store/` break the saving, packing and reading of table bytes. The simulator has no real disks, so each names a test of that crate that must fail.

The five in `stories/` break the [doubt of a restarted bank](bugs/third-bank.md). Seeds meet those races too seldom, so
each names the stories that must fail.

## Stories and planted bugs of later features

The stories in `sim/tests/loans.rs` lose, delay and repeat a [loan](../docs/loans.md) at a chosen moment. Others forward a hot key's loans and
renew a long line's claims while each worker in turn dies, and cut the workers off from each other but not from their bank.

With `--weather` up to a third of the machines are [unwell](../docs/failures.md#a-sick-worker) for a whole search, all are for a moment, tasks err by chance, and the replicas' clocks are hours apart.
The search must be `done`. Once the machines are well, each must get its part of another job, and be named no more.

With `--outages` one bank after another is paused, or cut from the others, for 4 to 20 s amid the usual faults, while relays put tables.
The stories in `sim/tests/outages.rs` demand that the other banks free their tables meanwhile, but none that a borrower still needs.

With `--turnover` workers keep getting 10 s of notice amid the usual faults, and each that leaves in good order loses its disk. None may take the last copy of a saved table along.
The stories in `sim/tests/turnover.rs` also lose a zone for good.

With `--suspensions` clients [suspend](../docs/suspending.md) each job three times and resume it, or go back to a backup of it, amid the usual faults. Banks come and go meanwhile.
Its counts and results must be exact, and no table of a cut may be freed. `sim/tests/suspensions.rs` has the stories, and `suspensions/` the planted bugs.

| planted in `bounds/` | caught as |
|---|---|
| a worker shows an offer to its own tasks at once | a bound was seen before it was committed |
| an offer goes to its task's scope | a bound lacks an offer, a continuation got a foreign result, or P5 |
| a worker keeps the first of two offers that wait for one commit | a bound lacks an offer, or P5 |
| a job keeps the last offer instead of the best | a bound is worse than it was |
| a borrower sends an offer to its own bank | P4: its commit is refused |
| an offer that loses keeps its tables | credit is not conserved |
| a new leader starts without the bounds | P5 |
| the bounds of a finished job are never forgotten | P5 |

| planted in `time_limits/` | caught as |
|---|---|
| nothing runs in place of a run that was stopped | marks |
| a wait for a table uses up a limit | a run was stopped early |
| a pause of the process uses up a limit | the same, in a story |
| a limit outlives its run | a panic, or a run was stopped early |
| a run is stopped in the middle of its flush | a story |
| nobody notices a run that does not return | P5 |

| planted in `checkpoints/` | caught as |
|---|---|
| a task forgets at a checkpoint what it has flushed | a story |
| a checkpoint counts before its results are staged | a story |

| planted in `loans/` | caught as |
|---|---|
| a delivery confirms any claim that looks like it | marks |
| a borrower keeps a task that it does not claim | marks |
| a loan is returned while a handle to its table lives | P3 |
| a loan that is forgotten is taken again | P3 |
| a fence holds no table back | P3, by a story: few seeds meet it |
| an owner that gives up on a loan holds no table back | P3, by a story: few seeds meet it |
| a loan of a cleared epoch is taken | P3, by a story: seeds miss it |
| a commit names a borrowed table too soon | P4, by a story: seeds miss it |
| a borrowed table whose home is away stops all of a bank's frees | a story: tables pile up |
| it does not even keep the table that it was taken out of | P3, by a story |

## How hostile jobs are scaled

`--hostile` adds a job that draws one size up to and past [its limit](../docs/limits.md): counters, the results of a job or of a scope,
errors, children, or references. The checker works out from the program whether the job is over a limit. If so it must fail and name
that limit, and if not it must be exact. Even seeds have the usual faults. Odd seeds have none but the crashes that tasks cause, and an honest job that is
submitted just after the hostile one must be done within 5 s. The limit on a job's results is lowered to 6 MiB. Banks deal with at least 1,000 tasks in an entry
(real ones with 32,000), since no bank that drops 1 or 12 at a time could drop 20,000 within P5's 5 s. And the simulated
network has no bandwidth to use up: [the black-box check](../check/README.md) tries the real sizes.

## What a removal excuses

With `--removals` every run has three or four banks, and one to three [removals](../docs/removing.md) amid the usual faults, often within
milliseconds of each other. The checker excuses only this much: a lost bank's workers are no longer live, its tables no longer keep
others, a table may be called lost if its home or one of its disks was written off, and a job or clean-up may be lost with a bank
if it began before that write-off was complete. Credit must balance throughout a retirement, and again after each count. Every removal must complete.
That a job with no work at the lost bank survives is checked by a story, not by the seeds.

The planted bugs in `removals/` must be caught within 3,000 of these seeds, or by the story that they name:

| planted | caught as |
|---|---|
| a job's lost work is forgiven | P1 or P2 |
| a scope's lost member is forgiven | a continuation ran early: seeds miss this one, and a story catches it |
| credit between two live banks is taken for lost | credit, or a halt |
| a lost bank's table is freed under a reference | P3, also only by a story |
| a lost bank's notes get no new pledge | credit comes back to an account that has closed |
| a retiring bank does not wait for the others' last word | credit, or P5 |
| it does not wait until all that it sent has arrived | credit, or P5 |

## Garbage

No frame from a worker, reader or stranger may crash a server, and no frame or datagram may crash a worker. `--garble` damages
them in whole runs, and `sim/src/garbage.rs` feeds one core some that decode but make no sense. The fuzz targets
`server` and `worker` drive the same code: 400 s each, with datagrams, gave 0.7 and 3.8 million runs, and no finding. Nor did `frame`, `handshake`,
`table` and `catalog` find anything in 2.7, 12, 100 and 3.0 million. No target feeds the code that opens a sealed datagram.

## The checker's rules

The checker keeps its own record of what tasks did and clients were told. From the banks it takes their verdicts, frees
and fences, at the moment that the first replica applies them.

| | |
|---|---|
| P1, P2 | At `done`, every task has completed, and none runs on a live worker afterwards. The one exception is an [orphan](../docs/loans.md#when-something-is-lost): it must have begun on a loan, within 10 s of the verdict or the last fault, and during its job an identity must have ended, a bank been written off or a loan been taken back. The count and the checksum of tasks are exact. |
| P3 | No live worker, client, pin or outer table holds a freed table, or is handed one later. No copy is deleted before the free. Every read ends. |
| P4 | No commit is refused. Nobody is fenced in a run without faults, or long after the last. |
| P5 | Once healed: each verdict reaches its client within 5 s, and 5 s never pass without a task or a verdict. Within 30 s of the last reference's end, no bank, leader, worker or disk keeps anything for a job, table, task or dead identity. |
| P6 | Results are exact. A verdict never changes, `cancelled` needs a cancel, and `failed` four errors of the task that it names, over a second or more, not counting those on sick machines. |
| P7 | Confirmed jobs and pins stay. No bank halts. Replicas apply the same entries and have the same state, restored or not: in one run of 24, a copy of each bank is restored before every entry, and must lose no field. Beyond the model, a `done` is still true and nothing panics. |
| credit | For each account and issuer, the credit out equals the credit held, over all banks and channels. |
| marks | No job fails because its [marks](../docs/concepts.md#a-second-witness) do not cancel, even beyond the model. |
| goals | At `done`, every unique task that can be reached has completed, and the counts, checksum and results have each exactly once. |
| scopes | A continuation runs only with all of its scope's results, and a clean-up task only after its table's free. |
| shared | Every continuation's conclusion agrees with the graph's least fixed point, unless it waited without roles and was told that it is provisional. Only a goal on a cycle is told of a ring, and no goal is expanded twice. |
| queries | After one entry in 24, its leader is asked every query, and none may crash it. |
| | No core keeps asking to be woken at once. |
