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

`a_job_outlives_all_spot_machines_beside_two_that_last` destroys all spot machines twice, and the job is exact without a backup.

## Notice with full-size tables

## One command for many disks

After 20 of 60 machines had gone, `status` showed 17 of 200 lost tables, and writing their disks off took ten commands. Each sweep of the catalog now collects the disks of all tables without a copy, and `write-off disks --lost` takes them.

It has the care that the commands in `status` had: a disk must have had no worker for 3 s. It also refuses while a bank does not answer, since that bank's workers may be alive. A write-off still deletes nothing, and ends if the disk returns.

**A job is named only once it has asked for a lost table.** A table has no job: any task, scope, result, pin or other table may hold it, at any bank or worker, and tasks that wait on disk are not even in memory. To find the holders would take a cut of every job.
That seems enough, since a job that only holds a lost table and never reads it ends well, and one that reads it is named 3 s later. `status` now says in one line which jobs wait, or that none does so far.
