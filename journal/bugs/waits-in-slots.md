# Runs that waited in their slots stopped every job, and starved the tasks that they waited for

**Found by** a tester of the core, in two ways.

- 40 tasks that read the tables of a stopped bank kept all other jobs off the healthy bank's workers, until it was back.
- Without any fault: 300 tasks each put 2 MB for a reader, on disks with room for ten. Puts that waited for room took every slot, so the readers that would have made it never started.

**Cause.** Only `--waiting-tasks` runs can leave their slots. The next waited in theirs without end, [unless for a home's answer](puts-kept-their-slots.md).

**Fix.** One rule for all of them: a run that has got nowhere in its slot for 3 s is abandoned, and its task handed back without blame.

- The store says which tables are *obstructed*: their home is silent, no copy can be had, or no disk takes them. A slow transfer is not, so it is never begun anew for that.
- To hand the task back at once was not enough. It came straight to the next worker, and the readers stayed in the bank's queue. So it *rests* on its worker, and does not count as load, until no run of
  its job has been stuck in a slot there for 2 s. Then the resting tasks go back in batches that double. While some rest, the job's obstructed reads and puts are unseated after 250 ms.
- The job then still crawled, since each bit of room went to one more put that got only some of its copies. A put that has some now asks again eight times as often as one that has none.

**A tester of the fix** found two bugs in it.

- A home counted as silent after 250 ms. With a round trip of 0.6 s, each task that came back from its rest was unseated again, so 24 puts never ended. Now it counts once it has left a question
  unanswered for 1.5 s, and until its next answer. The first run that waits for it is so unseated after 4.5 s. Test: `a_home_that_is_only_slow_is_no_obstacle`.
- Resting tasks whose scope was cancelled still filled the batches. Behind 1,100 of them, nothing ran for 5.5 s after a heal. Test: `a_task_that_rests_does_not_wait_behind_cancelled_ones`.

**Tests.** `puts_that_wait_for_room_let_the_tasks_run_that_would_make_it` in the end-to-end tests' `saving.rs`, and `more_readers_of_a_table_that_is_away…` in `outages.rs`.
The simulator's reads and puts are never unseated, and the pace of the asking has no test.

**Cost.** An unseated run loses what it had done. After the trouble, resting tasks take 2 s to begin to come back, and 0.4 s more for each doubling. On full disks, a put that has some copies asks its home 20 times a second, where it asked 5 times.
