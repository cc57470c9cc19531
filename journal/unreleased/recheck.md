# A second machine confirms a task

This page describes [9d16dd4c](README.md), which was never released.

## The problem

`done` says that every task has ended, and not that any was right. In a refutation by cubes on six machines, one whose solver said "unsat" to everything
got 22 to 50% of the leaves in six runs, since it was the quickest. Nothing noticed. Among 4,000 machines one that computes wrongly is likely: GIMPS found about 1% of its tests wrong.
The user of that trial wrote receipts and checkers by hand. That needs a proof format, which most searches lack.

BOINC repeats work on other hosts, by sampling once a host has had 10 valid results in a row, and aims at 5 to 10% extra. Its work units are flat. Ours have children,
so a lie must be stopped before its effects count, or all that descends from it is in doubt.

## Where the first run's word waits

| | for | against |
|---|---|---|
| Keep the first run's effects at the bank until a second agrees | The second run need save no tables. | A new state for children, results and tables, in fences, cuts, spills and escrows. |
| The first run finishes by spawning a copy of its task, which carries the digest | Credit carries all of it, and banks know nothing. | A copy is another task. A continuation's payload may be over the limit for a spawn. A task in JSON has a kind that only deliveries know. Tries, `on_failure`, memory and a sticky key are in the first one's history. |
| **The first run goes back like one that has erred, and its digest into the task's history** | It stays the same task, with its mark, scope and escrow. Loans, holds, staged effects and cuts all know what to do with a failed run. | Each drawn task is logged. |

The copy was the first plan, and lost on reading `Continuation` and `History`. With the third, nothing in `credit` changed, and a crash at any moment costs one run.

## Decisions

- **The draw is the task's mark.** It is random, hidden from the task, and the same in every rerun. A draw for each run would let a task that errs get a new chance to be passed over.
- **A bit of the label says that the job is rechecked.** The fraction comes with the job's stake, which a borrower may not have heard yet, and on which no safety had rested. With the bit, a worker that knows no fraction draws every task.
  `Call` was at its 128 bytes, so it is the top bit of `Family`, which every child inherits and every stored form has.
- **The worker counts what is unchecked, at the one place where tasks finish.** Whatever is not known to be confirmed is unchecked, on the host that really ran it. The bank knows only who commits, which after a loan is another.
  At the close the home looks that confirmed and unchecked runs cover all finished tasks, so a task that had lost its bit fails the job.
- **Findings travel in reports.** Those hold shares, so the verdict cannot overtake them, and a suspension has them. Who is barred is in the job's settings, which reach every bank and outlast a rewind.
- **A barred worker sends tasks back,** and each then shuns its host. To filter every queue by job and host would have touched all roads to a worker. A task goes back at most once for each barred host.
- **Flushes, checkpoints, offers and bounds are refused,** drawn or not. The first idea was to put a drawn run's flush off until its end, and to make its checkpoints do nothing. That gives wrong answers:
  a task that flushes half of its work and then names the other half in `limit` would lose the first half. A bound could be replayed from the witness, but a task that waits for one to improve would hang.
- **A limit is a matter of speed, and no vote.** A testimony has the digest of the task that the limit names, beside that of the effects. A run that is over its limit counts if any witness has named the same.
  A run that comes to a limit which a witness has exceeded ends there. Otherwise a slow honest machine would be outvoted, and two hosts would not be enough.
- **Values are compared, not bytes,** by the digests that flushes had. Those did not tell `{a, b} {c}` from `{a} {b, c}` under equal continuations, so there is a third sum.
  A table that the task came with stands for its id, and any that this worker has put for its bytes. With only the run's own puts by their bytes, a table in `cx.kept` would get the one host barred that had kept it.
- **An opt-out is a call and not an option of the spawn.** It is one line in each language, and a label has no room. Two hosts confirm the call, but the effects are one's word, so it counts as unchecked.

## What it costs

`allback bench weather --kinds calm --recheck F`, whose tasks sleep, on four cores of a machine with a load of 90 to 160. Each figure is one run, in seconds.

| machines and slots, work, mean task | 0 | 0.05 | 1 |
|---|---|---|---|
| 6 of 4, 20 s, 100 ms, three seeds | 23.3, 23.1, 22.6 | 25.6, 24.5, 24.3: **1.10, 1.06, 1.07** | 45.3, 44.8, 43.1: **1.94, 1.94, 1.91** |
| 12 of 8, 8 s, 100 ms | 9.57 | 10.04: 1.05 | 18.50: 1.93 |
| the same, with a liar that is barred | | | 20.40: 2.13 |
| 6 of 4, 5 s, 10 ms | 5.81 | 5.99: 1.03 | 11.52: 1.98 |
| 6 of 2, 3 s, 1 ms | 4.05 | 4.37: 1.08 | 8.30: 2.05 |
| 6 of 4, 5 s, 100 ms | 5.37 | 6.86: **1.28** | 10.71: 2.00 |

The last job is only five times as long as its longest task. A drawn task takes twice its time, since its runs follow each other, so one that ends the job shows.
To start both runs at once would hide that. But the task would then be with two workers, and a third run would have to wait for both.

Tasks of microseconds were not measured, and will miss both figures: a rechecked job runs no bursts, and each drawn task passes through its bank's log.
A job that is not rechecked pays one test of a bit for each run that is no part of a burst, a pointer for each task that a worker holds, and a byte in each delivery and report.

## What went wrong

- A large put that returns early has no hash until it is saved, and the digest silently used its id. All three hosts then differed. A drawn run now hashes such a table itself, and one that meets a table without a hash runs again.
- `weather` at first replaced a liar that had left by another. A task that met both had three outcomes, and failed the job as not repeatable, as it must.
- At 0.05, `weather`'s liar got the first task, was not drawn, and ended the search at once with a wrong `done`. A sample catches a machine that lies often, and a lie near the root leaves nothing to sample.
  To draw each host's first runs always, as BOINC does, would catch that. It was left out since a job of few long tasks would then take twice as long at any fraction.

## What a second look found

Each of these gave a wrong `done`, barred an honest host or stalled a job, on real processes.

- **A suspension dropped witnesses.** They are the sample. A job that had run on a liar alone could be resumed on sound machines, and end with none of that liar's runs compared. A copy now keeps them.
- **A dispute could vanish** with its task, in a cancelled scope, at a retry or at a rewind, though it proves that one of two hosts is wrong. To keep such a task alive until a third host had run it would have held up the cancellation.
  So the pair of hosts is a finding. No message settles it: it is explained once either is barred. Otherwise it fails the job at the close, if either has had unchecked runs.
- **A liar could opt out, and was believed,** even at 1. At first only a witness that had returned disputed that, which left every first run open. An opt-out is now a testimony, with a reserved digest, so banks and stored forms know nothing new.
  The first run ends at the call, since one that went on could neither flush nor wait for a bound, and would cost its whole time. A second host that opts out goes on. The price is that a drawn task which only one machine can run, such as a model that samples, waits for ever.
  The spawner's word would spare it, since that is confirmed, but a label has no room.
- **A kept table had the id of one inside it in its digest,** if a run that was not drawn had nested them. All runs of a rechecked job now digest alike. Other jobs do not know which tables they were given, and should not pay for that, so a drawn run errs on such a table and goes elsewhere.
- **Tasks went round the barred hosts** once those were more than a task can shun, since an idle worker that has had the fewest tasks is served first. With six barred of eight, a job of 490 tasks took over a minute. A bank now keeps such a task from a barred worker if it has another.

A copy cannot know what its job found out later. Banks cannot write to a place, and no client need be there when the job fails. A rewind keeps what the home knows, but for the disputes of a home that was lost. A `resume` needs the failed job deleted first, or another name, and learns nothing, so such a backup once ended `done` with a caught liar's results.
It now refuses any copy with unchecked runs, until the user vouches for their hosts. That covers suspensions too, since an earlier resume of one may have caught a liar. A cluster that remembered its liars would not do: another cluster can resume the copy.
To have the user name the hosts to distrust would turn a typo into a wrong `done`.
The simulator's check of idle slots had been off once any run was a witness. It now leaves out only the backlog of a worker at which a witnessed task waits.
