# Spot machines

**The problem.** Spot machines go together, and a loss of a part f of the machines loses f³ of the tables. [A job can go back to its backup](rewinds.md). This is about the rest: preventing the loss, what notice is worth, and what an operator then does.

## A few machines that last

No table is ever saved in one failure domain alone. So with all spot machines in one domain and `--tables-only` workers in another, those have a copy of everything, with no new mechanism. The question was what that funnel costs.

The main job ran on a model of a fleet on one machine: 192 workers of one slot in network namespaces, 16 banks, and 14 tables a second. Tables and links are a fiftieth of a fleet's, so a spot machine has 22 Mbit/s, and one copy of everything takes 571.
The build was optimised, and one in which large puts return at once. One run each, with seed 1, on a machine that was busy with other work.

| layout | the lasting links together, over one copy of everything | share of the slots' time |
|---|---|---|
| eight racks, with 64 more machines for tables | | 88.9%; 90.5% in another run |
| 8 lasting machines of 220 Mbit/s | 3.1 | 86.7% |
| 16 of 110 | 3.1 | 87.5% |
| 16 of 55 | 1.5 | 90.0% |

The narrowest came out best, so the differences are the machine's noise, and the cost is under about three points. No chain waited for a save. Less than 1.5 was not tried, nor a build in which a large put waits for its save, nor disks: folders were in memory.

**Copies were not spread evenly** over fewer lasting machines than there are banks. A home without such a disk went through the other banks in order from a random one, so the first bank after a row without any got that whole row's draws:
by arithmetic, with four at banks 0 to 3 of 16, 13 in 16. The order is now random. The runs above were before that, and only the second had such a row.

With only two domains, `status` counts every table as short of copies, so that number tells an operator nothing in this layout.

`a_job_outlives_all_spot_machines_beside_two_that_last` destroys all spot machines twice, and the job is exact without a backup.

## Notice with full-size tables

Notice had been tried with tables under 10 KB, and on loopback. [`bench/notice.py`](../bench/notice.py) gives each machine a link of its own, and the three fullest get notice and are replaced. There were three tables of 145 to 357 MB, 708 MB in all.
A link of 0.25 Gbit/s stands for the main job's 2.8 GB a machine at 1 Gbit/s. One run each, in an optimised build on four cores of a busy machine.

| machines | link, Gbit/s | notice | the fullest one's bytes take its link | all three had left after | lost |
|---|---|---|---|---|---|
| 9 | 1 | 30 s | 5.7 s | 13.2 s; 27.3 s with starved cores | none |
| 9 | 0.25 | 120 s | 22.6 s | 56.8 s | none |
| 3 | 0.25 | 30 s | 22.6 s | none had, and they were destroyed | none |

So a whole hand-over takes 2.3 to 2.5 times as long as the link alone. We did not trace that, but a table's copies are made one after another, and one table was on all three. The last row shows that the order is right: each table had a first copy on a
successor before the notice ran out. At 1 Gbit/s, two minutes of notice suffice for about 6 GB a machine, and 30 s for 1.5 GB. A machine with more can still save the tables that only leavers have, but exits with 1. Nothing was changed.

## A third without notice

`bench weather --kinds loss` destroys a random third at one moment. The search is backed up after each tenth of `--seconds`, and rewinds after waiting a tenth, which at 600 s is the default minute.
**Its bound is that of every other kind,** the time in which the machines that were there could have done the work once. Allowing for the lost stretch or the wait would have let a slow rewind hide in it. The target is 1.5.

Each figure is one run with 24 machines and tables of 10 to 200 KB, in a development build on four cores of a machine whose load was 100 to 220. Nothing was tuned, and every answer was right. `calm` took 1.10 at 30 s.

| `--seconds` | `--slots`, `--task-ms` | time over the bound, with one rewind | no rewind was needed |
|---|---|---|---|
| 600 | 2, 500 | **1.21** (seed 77301) | |
| 120 | 2, 500 | 1.36, 1.36, 1.55 (77311, 77313, 77314) | 1.12 (77312) |
| 30 | 2, 250 | 2.34, 2.10 (77322, 77323) | 1.70 (77321) |
| 30 | 4, 250 | 2.34 (5) | |

The 1.55 and the third row shared their cores with a compiler. Earlier runs of 30 s were starved outright: 2.70 where `calm` took 1.53, and with the default tables of up to 5 MB 3.99 and 4.28, with no rewind. One more of those was abandoned.

**So the target is met at 600 s, by two runs of three at 120 s, and missed at the default 30 s.** Part of a loss does not shrink with the search. By the constants, the fence takes 2.5 s, a backup gives a table 5 s, and a job is named after 3 s more.
With 3 s since the backup, 3 s of waiting and some 2 s to resume, that is 13 to 19 s, where 1.5 leaves 12. But the runs lost more: at 30 s they did 58 to 76% of their tasks twice. With seed 5 the last whole backup was 30 s old at the rewind, and the job
had run at three quarters of its rate between backups. We did not trace how long each backup took. To name a job at once when its backup has found a table gone should save 3 s. An optimised build on idle cores is still to be tried.

## One command for many disks

After 20 of 60 machines had gone, `status` showed 17 of 200 lost tables, and writing their disks off took ten commands. Each sweep of the catalog now collects the disks of all tables without a copy, and `write-off disks --lost` takes them.

It has the care that the commands in `status` had: a disk must have had no worker for 3 s. It also refuses while a bank does not answer, since that bank's workers may be alive. A write-off still deletes nothing, and ends if the disk returns.

**A job is named only once it has asked for a lost table.** A table has no job: any task, scope, result, pin or other table may hold it, at any bank or worker, and tasks that wait on disk are not even in memory. To find the holders would take a cut of every job.
That seems enough, since a job that only holds a lost table and never reads it ends well, and one that reads it is named 3 s later. `status` now says in one line which jobs wait, or that none does so far.

## Sizing the lasting machines: an example

| need | for 14 tables a second, of 255 MB each |
|---|---|
| Their links and disks together take 1.5 times the bytes that are put in a second. | 5.3 GB/s: five machines with 10 Gbit/s, whose disks write 1.1 GB/s |
| Their disks together hold every live table once. | 4 TB for 16,000 |
