# Checking the promises from outside

The check sees only the public API, processes and files. Its results are in `docs/faults.md`.

**Which run counted?** Tasks run at least once, so a list of runs cannot show an early `done` or a free under a live
reader: the late run may be a zombie's. So each run draws a number and emits it as its task's result. The results then
name the runs that counted, and a run that counted proves that its worker was live until it ended. P1, P3 and P4 become
comparisons of two recorded times, each a bound in a known direction.

**P5 can be passed by never healing.** With faults at a fixed pace, no healed stretch need last 5 s. The rig instead
waits for the verdicts of the jobs in flight before the next fault, which tests P5 every time and wastes no time.

**SIGKILL is a kind death.** The kernel resets the connections, and a worker that restarts on its folder is fenced at
once. The first scenarios never took over 2.6 s. Machines that go silent, with the clock running from that moment, take
3.1 s, and block a `put` for up to 4.6 s. The first load also never wrote enough log for a snapshot.

**Power loss on one machine** is ext4's shutdown ioctl on a loop device, which drops what was not synced.

## Where the check itself was wrong

None of these changed a limit of P5.

- It reported 13 healthy nodes as wrongly fenced. All had been cut off from their whole bank for longer than a lease,
  by a cut that named the bank as its victim.
- It timed a free at 23.9 s, on a machine that was silent for most of that. A file's clock now starts when its machine
  is back, as it did already for a worker that was down.
- The rig gave up on jobs that were open 20 s after a fault, which nobody promises: on a busy machine a chain of 190
  hops took 16 s without ever stalling. It now gives up after 20 s in which they got no further.

These three were reviewed independently, by someone who wrote neither the check nor the changes. Each is as strict as
the promises demand, and nothing had to be tightened.

- *Fences.* The promises allow a fence after 2.5 s of silence, whichever side of the cut is called its victim. The rule
  applies only to cuts that take in every replica of the node's own bank, and no clock of P5 looks at who was hit.
- *Frees.* P5's clock starts at the last fault's end. `Back` is recorded before the network heals, so the clock starts
  early if anything, and only for files on that machine. Every other file is still timed from the moment of the silence.
- *Slow jobs.* This decides only when the rig stops waiting. Every job is still held to 5 s without a run, and to having
  a verdict, from the record. Reruns do not count as getting further, so a job that goes round in circles is still
  reported, and the wait is bounded by the job's size.

The same commits made one rule stricter: a run that was stopped no longer hides a stall.

## The second round

The promises were listed again by someone else, and the check was extended to cancelled scopes, tasks that wait without a
thread, priorities, provers and Python. They got new shapes and scenarios, and the old ones kept their jobs and faults.

**A cancelled scope has no one right answer.** Which tasks it drops is a race, so a job's size no longer says what its results
must be. Each continuation therefore records what it was given, and only a scope whose continuation holds the result of a
run that cancelled it may lack anything. A runtime that ignored every cancel but told the continuation would still pass, so
some members never finish, and P5's clock runs as if they were not there.

**Provers and Python write the same record,** so the judge has no rule of their own. A prover goes by another name than
its worker, since a node's start resets the clock on its files, and provers start often.

Trial runs, before the first [whole one](past-checks.md), failed in these ways. None was a broken promise.

- Every continuation in Python failed as an "unknown task type". The package had been built a few commits before the
  banks. Built from one tree, it passed. So the protocol's version does not tell such builds apart.
- The census found no Python worker, which is given its folder in the environment and not as a flag.
- The Python load took `Unreachable` in a task for an undocumented error. The API says that this is how a stalled transfer
  shows. Such a run now counts as stopped, so a job that fails of it is still a violation.
- A paused worker died of SIGHUP just as the shell that had started the check exited, and once the machine's disk filled up
  under the records.

On real machines the script that injected the faults was the weak part, as [the past runs](past-checks.md) tell. Next time, ask who leads
once and from one place, and after each restart record whether every process is really there. Without that, one replica's
absence could not be put down to the script or to the runtime.

## Reviews of the second round

Reviewed by someone who wrote none of them. Counting `Stalled`, and Python's `Unreachable`, as a stopped run is as strict: the docs allow
that error, and the job must still end exactly and in time. So is finding a worker's process by `ALLBACK_DIR`, which only widens the census. Counting the two unplanned outages as faults is right for the first, in which a
majority really was dead. It is not for the second, whose cause is unknown, so that run does not count as a pass, and it was run again with
the script mended.

## The third round

The promises were listed a third time, by someone new, before reading the check. It then lacked rules for deep towers of tables,
clean-ups that fail, what a cancel abandons, saved copies, drains, and all that is demanded of a bank in doubt. Old scenarios kept
their jobs, faults and seeds, and the new rules apply to them too.

**A run that does not count still holds its tables.** P3 was judged only for runs that counted, since any other may be a
zombie's. But a later run that counted under the same identity proves that the worker was live, so runs that err or are abandoned
are now judged as well.

**What a bank must not do can be seen without a wrong answer.** The [third-bank bug](bugs/third-bank.md) needs a rare schedule
to give a wrong `done`. Its cure is a rule, that a restarted bank trades with nobody until it has heard from all, and a task whose
parent ran at another bank shows a trade. A build from before the fix broke that rule in all 7 of the faults that demand it. A load with planted
faults (a cancel never sent, a tower with a link missing, references out of order, and the like) broke the rules for cancels, towers and refusals.
The rest are seen to fail only on spoiled records, in the judge's tests.

**On real machines, nobody asks who leads.** A power loss of each zone in turn hits every leader, and cannot kill two replicas of a
bank as the old script did. Faults are noted by the watcher's machine as they happen, not copied by hand afterwards. The scripts are now in
`check/machines`. A trial of them on 20 network namespaces failed, because the new Python load asked a job for an `id` that it does not have.

### A new scenario that failed

`beyond-one-witness` rolls a whole bank back, and cuts it off from the one bank that remembers. With seed 3105, two continuations ran again with
other results, which broke a rule of P6. The bank had run its own workers' tasks meanwhile, as `docs/banks.md` says that it does, and so
redone two scopes that it had forgotten. Neither job got a verdict, and the bank halted 0.2 s after the cut healed.

Beyond the model, the promise is only to wait or say what is lost. The judge asked for more because a job at the other two banks had been done, which it
takes as a cluster that carries on. So the rule was wrong here, and was changed: in this scenario alone, runs at that bank after the loss that never
count need agree only with each other. In return the scenario now demands the halt.

Four of the next eight runs then broke P4, with credit reclaimed without a fence. Each time it was the first event that the watcher heard from the
rolled-back bank, which had begun to number its events anew. The watcher is not sent a number that it has had, and so, we infer, missed the fence. The rule
always excused a reclaim whose predecessor went unheard. At that bank, a predecessor from before the loss now counts as unheard.

Both changes go through `History::is_blind`, which holds in no other scenario.

They were reviewed by someone who wrote neither, from the records and the docs. **The test was wrong both times, and its replacement is as strict
as the promises demand.** Nothing had to be tightened.

- *Continuations.* Both scopes had first been gathered after the backup, about 0.95 s before the loss, so the bank could not remember them. None of
  the 85 runs at that bank after the loss counted, and none of their 8 jobs got a verdict. A redone run that counts must still agree with the earlier ones.
- *The missed fence has now been seen.* The old records cannot show it, so the scenario was run six times (seeds 3105 to 3110) with a watcher that
  also read the bank's events again from the start. All 16 reclaims directly followed a fence. In two runs that fence bore a number which the watcher
  had already had as a `table_freed`, and it was never sent: the very failure.
- *What is given up.* If the first event heard from that bank after the loss is a reclaim, it is not judged, whether or not a number was reused. The later
  reclaims are. Reused numbers also go unreported, as they did before the change.
- *Other scenarios.* The excuse needs a demand to keep apart that begins after a loss beyond the model, which only this scenario makes. The rules for P1, P3
  and `done` did not change, even for that bank.

### Review of the mended start script

By someone who wrote neither script. Neither had been kept, so the review is of what they left: the logs and records of the second run, and
those of five machines of the first.

- *The mended run is judged as strictly.* Every start is noted, and each of the 130 starts of a replica has its line that it listens. Each
  power loss counts as healed at most 0.11 s after the last start. One replica was killed in each bank, and counted as healed at once. No process
  ended by itself. Judged again under this round's rules, the three records pass with the same figures.
- *It was not the same test.* It lasted half as long, and no machine was destroyed.
- *Both scripts had a gap.* An exit was logged with status 0 even after SIGKILL, and never reached the judge. The new script records it as a violation.
- *The outage of 165 s stays unexplained.* The script did run on that machine, since its worker and its census started, but the replica wrote
  nothing. If one start in 70 hung, 130 would still all come up one time in seven. The new script tells the two causes apart: it starts
  every program unconditionally, and records any that does not listen within 10 s.

## The fourth round

The promises were listed again by someone who had not read the code, and the check was extended to loans, shapes, crashing tasks, the cache, the removal of
banks, restarts, copied folders and restores. Commit a184a50 passed all 83 scenarios with seed 6101. The figures are [with the past runs](past-checks.md).

**Tasks that are not deterministic need no new rule.** Each run divides its range of task numbers anew, and each result names its parent's run. Two lines that
both count then show as a number twice, a number missing, or a child of a run that did not count. Only a flush must agree between runs, so it is always one leaf, and
names the flusher's parent.

**A stray seldom holds the last reference.** Its rerun holds the same tables, and usually for longer. So the rig tells the tasks when a fault has struck. One that is
running then holds its tables for 9 s, and its rerun, which began later, does not. With victims drawn at random, that caught 5 tasks in 18 faults. The rig now aims at the owner
of a loan that has just begun. Two planted bugs that free under a stray are each caught by one scenario of two, so this is still a matter of chance.

**Delay without `netem`.** Not every kernel has it. The bridge drops all datagrams, and a thread that overhears them delivers them late, twice, damaged or never.

Old scenarios kept their jobs, faults and seeds. Three rules became stricter for them: a reference in `cx.kept` now keeps its table, a table in a result needs three copies, and a
prover's SIGKILL no longer counts among the three errors that may fail a job. Two things are newly excused: `CacheDamaged`, as a stopped run, and what a write-off or a task's planned crash
explains, which no old scenario has.

### What failed on the way

- **Loans crossed the border of a bank in doubt,** which broke the rule that such a bank trades nothing. We first took the rule to be out of date, since a loan moves no credit, and replaced it with one
  that followed only the tasks that are never lent (a0138fd). But the documents had meanwhile come to promise that nothing is lent there either, so the next commit put the old rule back. It then failed in 4 of 9
  faults, always in the first 0.26 s, and once more in `loans-disks`. The system was changed (9d04040), and the rule held in the next 18.
- **P5, on starved cores.** With up to ten scenarios on 8 cores, at load averages of up to 263, `nesting-processes`, `three-banks` and `loans-storms` (seed 5002) had waits of 5.3 to 10.7 s. The rig gave up on
  towers there and in `quick-nesting` (seed 5003). One was reading its 146 levels at a second each. No limit was changed, and the cause was not shown beyond that.
- A paused client died of SIGHUP as the shell that had started the check exited, as in the second round. Start it with `setsid`.

A `flush` or `map` often blocks for 4.0 s after a fault. No job waited for it, so we take it for a stray's, but did not confirm that.

## The round of the known bugs

The check had passed 108 of 109 scenarios on code that freed a table early, lost data and gave wrong answers. It got a scenario for each kind of request and fault behind those bugs, and each was run once on the runtime of f82361c.

| scenario | at f82361c |
|---|---|
| `lines-pauses`, `lines-outage` | 28 and 4 tables were freed early. |
| `questions` | The first bank's replicas panicked over 100 times. |
| `decay-volumes` | A replica panicked, and the first bank halted for good. |
| `archive-broken-disks`, `archive-slow-repair` | A pinned table still had two copies after 60 s, and one after 150 s. |
| `archive-read-errors`, `archive-wandering` | Copies were deleted, and jobs never ended. |
| `vandals` | Both tables were overwritten, and the first bank stopped answering. |
| `programs` | Six of its seven programs ended wrongly. |
| `graphs-snapshots`, `graphs-rolling`, `archive-slow-disks`, `floods-outage-late` | Passed. |
| `decay-logs`, `lines-kept-pauses`, `lines-kept-outage` | Not run in their present form. |

**`graphs-snapshots` does not catch the replica that diverged.** That needs a snapshot just after one kind of entry and just before another, and a load that never rests makes it rare. The simulator's twin is the better guard.

**Lines drawn at random missed the early free** in 28 pauses. It needs seven tasks in one order on three workers, so half of the lines now have that shape. The free also got its victim fenced, and the judge took a worker for live only
if a later run of it counted. For lines it now also goes by the time on the fence's event.

**A borrowed run can count though it ended just after its worker's fence.** That was seen once, 9 ms after a fence for a refused commit, which the early free had caused. The worker had not heard yet, and its owner was at another bank. The job was exact, but the rule
for P4 forbids it, and stays.

### Tests that failed now and then

- **`retire-nesting`** took a table's id for its home. A retired bank's tables keep their ids at the first bank, so a deep table around one is homed there. That alone is now allowed, from the order to retire on.
- **`pace-deserted`** asked how many leaves had run only after the fault had made them quick, so a fast machine could be past half by then. The slow leaves now count themselves.
- **`loans-stranded`** had to nest its tables before an outage that did not wait for that, gave that outage 20 s to come, and began its bystanders about 4 s into it, when a key may still lead to the stopped bank. The rig now waits for the tables,
  and the bystanders begin after the 10 s that `docs/loans.md` allows. One task is still stranded at 4 s, before the circle is sure to hold. It also failed for the runtime's fault: in one run 1,420 of 1,762 new tables waited for the stopped bank.
- **`tail-cancel`** gave its job 700 s, and on a busy machine that ended the scenario before its cancel. The 700 s stay, and a thousand more tables must come in every 20 s. A job that is late now fails the scenario, but gets 400 s more in which to reach its cancel and be judged.
- **`floods-outage`** passed eight times, so its one failure is still unexplained, and it is unchanged. In two of those runs nothing of the flood was at the second bank, whose replicas had 2 MiB. `floods-outage-late` puts all of it there.

The first three causes were found by reading the tests, and none of those failures was seen again.

## Stops, departures and bad machines

Eighteen scenarios try `stop`, workers that leave, a lost zone, sick workers, parking, `on_failure`, slots and memory.

**New features became shapes of the usual job.** A job that judges itself is quicker to write, but only its client sees it. As shapes, parked and replaced tasks
meet every old rule: a `done` beside a parked task is P1, a task that counts beside its replacement is P2, and their tables are under P3. P5 needed one change, since its
clock starts anew at `retry`. Only the jobs for memory, and the one that outlasts every worker, judge themselves.

**An error on a sick worker has a name of its own in the record.** Otherwise four of them would pass for a reason to fail a job.

**A departure is judged as it happens.** A table that is left with one copy can still be read, and repair soon hides the gap. So the rig counts the copies on the
other disks when a worker exits with 0.

**Two rules would have gone silent.** Python's tasks moved out of the worker's process, and the rules for drains and fences find a worker by its process id. They would have
found none, and passed. The worker's own start is now recorded.

The first runs had seed 1, three at a time on four busy cores. Thirteen passed, and five failed:

| scenario | what failed | what was done |
|---|---|---|
| `stop-nesting`, `stop-everything` | A whole bank was killed at its barrier. When it came back, it waited 5 s there for a command that had long given up, and jobs stood still for 6 s. | A barrier that is replayed no longer holds a bank up. |
| `quick-bad-tasks` | A sick worker was kept out but never named. Other jobs' bad tasks erred everywhere, so no worker was sound enough to bear witness. | The proof is now relative to the witness's own errors. |
| `stop-seen-keys` | A verdict took 5.5 s before any fault. Even `status` took up to 2.5 s then, which points to the load but does not prove it. | Nothing. |
| `notice-everyone` | The last workers exited with 2, not 1. That was the check's own `main`. | It now exits as a user's would. |

The old `quick-disks` failed once on those cores. A replica that had met a full disk exited, rightly, 0.36 s after room was made, and the rig allows 0.25 s. Nothing was changed.
`python-processes` and `stalled-python` failed P5 there too, beside three other scenarios and a build. Jobs stood still for up to 11 s while each worker started many interpreters at once.
`nesting-processes` had one stall of 5.05 s.

**The rig still assumed three tries.** In the first whole run, a job whose task always errs sat out a cut of 65 s, so that task was then tried for 65 s, and the rig gave up after 20.
It now adds such a job's age, but only while no other kind of job is open. That change was reviewed independently.
