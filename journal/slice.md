# The customer's slice, with tables of their real size

    allback bench search --shuffle --blocking --task-ms 43 --table-bytes 10MB..500MB --tasks 22000000 --depth 550 --tables 3300 --seed 11

## The problem, and how we knew

At 7fccaff it used 48% of the slots' time, without faults. We aimed for 90% with them, and **reached 56%.**

All runs here had about 4,000 one-slot workers on 236 two-core VMs with a budget of 4 GB, and 8 banks on three four-core VMs, with a round trip of 3 ms. The network is tunnelled through the VMs' own cores.
With every machine at it at once, plain TCP carried a median of 186 MB/s each way, and `dd` synced 250 MB in 0.44 s. Each row is one run, and none was in turns with 7fccaff.

| | faults | while the root's bush lasts | once the chains carry the job | in all |
|---|---|---|---|---|
| [one put](one-put.md) and [the scheduler](scheduler.md) | 2 machines destroyed | about 78,000 tasks/s | 20,000 to 55,000 | stopped at depth 189 |
| **and rare readers go to their table** | 5 | 80,000 to 92,000 | 20,000 to 64,000 | **428 s, 56%;** at least 1.028 runs a task; 1.2 TB fetched; 0.22 commits a task |
| that, with the bounds on unsaved work raised to 20 and 30 s | none | 87,000 to 92,000 | 26,000 to 74,000 | not timed to its end |
| that, with the usual bounds, and tasks with unsaved tables always lent | 5 | 82,000 to 87,000 | 25,000 to 62,000 | 450 s, 52%; at least 1.18 runs a task |

The slots allow 93,000 a second. Both finished runs had the exact answer, and freed every table. A machine was destroyed every 95 s or so and not every minute, since replacing one took that long.

## Moving the task to the table

One task in 1,000 maps a table of 255 MB on average, and seven in ten of those fetched it: 790 GB in a fifth of the slice. A read took 5.1 s, and the machines were at 93% CPU.
Nothing says beforehand which task will read. But when one does, it has cost 43 ms, and the fetch will cost seconds. So its run is abandoned, and the task starts anew at the worker that the table's id maps to, which
fetches it once for all. Three conditions keep this from other programs: the type seldom reads, the run and the move cost less than the fetch, and this worker has not missed that table before.

That took the whole slice's fetches to 1.2 TB, where 7fccaff had 3.5. We measured it on no other program. **Provers do not get it,** because cancelling a prover's run kills its process.

## What holds it back

The chains must advance a level in 0.43 s, and take about 0.6. Of the second row's 1,210 s along four chains:

| | |
|---|---|
| plain steps | 87 s |
| steps that put: making the bytes, and waiting for the disks to catch up | 288 s |
| between one step and the next | 835 s, most of it in rare gaps of up to 16 s |

**A save takes 5 to 7 s on average,** and one in ten over 10 s, where the links and disks would allow under 2. Two saves in five start a spare copy, nearly always because another is "slow", and that adds traffic. We did not find why they are slow.
A step that must go through a bank waits for the save of what it carries. And some lines are run again with no fault at all, probably because their claims expire first.

Our wrong guesses:

- **That saves lacked processor time.** With the threads for reads at nice 15 (and huge pages), a save took 6.4 s instead of 6.7, and a read 18 s instead of 5.
- **That the bounds on unsaved work were the limit.** Raised, they cut the time in steps that put by nearly half, and the gaps stayed. They also guard P5, so they could not have stayed raised.
- **That lending every task with an unsaved table would close the gaps.** Those right after a put shrank to a quarter. But 514 steps ran again instead of 114, with their bushes. The patch is in [`lab/slice`](../lab/slice).

Next we would find where a save's seconds go, since every other wait is one for a save.

## Healthy workers were fenced

In the second row 195 workers were fenced in one second, nearly all of one bank, 12 s after a machine was destroyed. We do not know why. The last row had 6 such fences.
Before some fixes to joining, 230 to 400 were fenced whenever 4,000 joined at once. The last row's start had none.
