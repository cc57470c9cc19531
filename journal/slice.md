# The customer's slice, with tables of their real size

    allback bench search --shuffle --blocking --task-ms 43 --table-bytes 10MB..500MB --tasks 22000000 --depth 550 --tables 3300 --seed 11

## The problem, and how we knew

At 7fccaff it used 48% of the slots' time, without faults. We aimed for 90% with them, and **reached 72%,** in one run.

The runs in this table had about 4,000 one-slot workers on 236 two-core VMs with a budget of 4 GB, and 8 banks on three four-core VMs (six in the last row), with a round trip of 2 to 3 ms. The network is tunnelled through the VMs' own cores.
With every machine at it at once, plain TCP carried a median of 186 MB/s each way, and `dd` synced 250 MB in 0.44 s. Each row is one run, and none was in turns with 7fccaff.

| | faults | while the root's bush lasts | once the chains carry the job | in all |
|---|---|---|---|---|
| [one put](one-put.md) and [the scheduler](scheduler.md) | 2 machines destroyed | about 78,000 tasks/s | 20,000 to 55,000 | stopped at depth 189 |
| **and rare readers go to their table** | 5 | 80,000 to 92,000 | 20,000 to 64,000 | **428 s, 56%;** at least 1.028 runs a task; 1.2 TB fetched; 0.22 commits a task |
| that, with the bounds on unsaved work raised to 20 and 30 s | none | 87,000 to 92,000 | 26,000 to 74,000 | not timed to its end |
| that, with the usual bounds, and tasks with unsaved tables always lent | 5 | 82,000 to 87,000 | 25,000 to 62,000 | 450 s, 52%; at least 1.18 runs a task |
| **[the changes below](#where-a-saves-seconds-went), and families that take turns** | 5, one a minute | 81,000 to 90,000 | 34,000 to 78,000 | **329 s, 72%;** 1.00 runs a task; 0.96 TB fetched; 0.24 commits a task |

The slots allow 93,000 a second. Every finished run had the exact answer, and freed every table. In the earlier rows a machine was destroyed every 95 s or so, since replacing one took that long. In the last, a spare one started
at once. Its runs were counted from a sample of one in 100, good to about 0.3%, with an estimate for the destroyed machines.

## Moving the task to the table

One task in 1,000 maps a table of 255 MB on average, and seven in ten of those fetched it: 790 GB in a fifth of the slice. A read took 5.1 s, and the machines were at 93% CPU.
Nothing says beforehand which task will read. But when one does, it has cost 43 ms, and the fetch will cost seconds. So its run is abandoned, and the task starts anew at the worker that the table's id maps to, which
fetches it once for all. Three conditions keep this from other programs: the type seldom reads, the run and the move cost less than the fetch, and this worker has not missed that table before.

That took the whole slice's fetches to 1.2 TB, where 7fccaff had 3.5. We measured it on no other program. **Provers do not get it,** because cancelling a prover's run kills its process.

## Where a save's seconds went

The chains must advance a level in 0.43 s. In the second row they took 0.6 or more, mostly in rare gaps of up to 16 s, and a save took 5 to 7 s. We [traced](../lab/slice) every stage of a save and every move of a chain's step,
on smaller fleets with the same load for each machine and 200 levels. Each row is one run, and the VMs' speed varies, so a difference of a few seconds means nothing.

| | VMs | the slots' time | a save | fetched | claims that expired |
|---|---|---|---|---|---|
| as in the second row | 26 | 74% | 5.8 s | 36 GB | 7,437 |
| direct writes in batches; claims are kept | 26 | 86% | 3.3 s | 37 GB | 1 |
| that, and tasks with unsaved tables always lent | 26 | 87% | 4.1 s | 39 GB | 59 |
| that, with no spares, and partners that wait for each other | 26 | 82% | 4.3 s | 40 GB | 18 |
| the second of these; puts wait by a measured rate; lending instead of shedding | 56 | 68% | 4.8 s | 106 GB | 61 |
| that, with followers that stay, and families; on VMs that had run once | 56 | 83% | 4.3 s | 65 GB | 23 |

Only on 56 VMs were there enough tables for the chains to go on putting to near their end.

**Hashing, placing, the last sync and recording took 0.15 s together. A receiver waited for its own writes for 3.3 of its 4.1 s,** on machines that were half idle. It changed threads for every chunk of 256 KiB, and each chunk took
fresh pages for the page cache. On these VMs a fresh page is dear, and one that is freed is fresh again within seconds. For 256 MiB, on eight idle VMs:

| | seconds | of them on a core |
|---|---|---|
| write and sync through the page cache | 0.09 to 0.92 | 0.05 to 0.81 |
| the same directly, 2 MiB at a time | 0.07 to 0.16 | 0.01 to 0.03 |
| read what is not in the page cache | 0.51 to 0.74 | 0.50 to 0.72 |
| the same directly | 0.06 to 0.16 | 0.02 to 0.04 |

So large copies are [written and read directly](../crates/store/src/direct.rs), and written as many chunks at a time as have come. We did not measure the two apart. The price is that a copy which is read twice comes from the disk twice.
We have tried no spinning disk.

The trace showed three more things:

- **A slow save had all below it run again.** A hold that was too old to run stopped renewing its claims, and they expired. It now goes on renewing them, with no lead. No bound on unsaved work was raised.
- **Half of the steps that waited for a save had been shed,** to a bank that could not take them until it ended. Such a task is now lent instead. The other half are keyed steps of busy workers. Lending those too only moved their wait into
  the borrowers' queues, as it had on the full fleet, so they still wait.
- **Followers were sent away again.** A task that had gone to its table was shed like any other while the table was being fetched. We take it that it missed the table elsewhere and came back, until it met a worker that had missed it before, and that fetched it.
  One table was fetched by 24 machines, most of them for one read. Followers now stay.

## What still holds it back

In the last run of the full slice the chains ended after 251, 259, 310 and 320 s.

- **Steps that put** took about a third of that. Making 255 MB took 1.4 s on average, mostly for its fresh pages, and the put then waited 1.2 s, until the rest of its save would fit in P5.
- **A save still takes 4.3 s.** It goes at the pace of the busiest of three machines, which were 57% busy on average, and over 94% for a tenth of the time. Their host took 10%. Choosing idle disks, or putting one copy
  where the table's readers will go, are the next things to try. We built neither, nor pieces.
- **One chain lost 83 s in a queue of 1,600** at the worker of a hot table. We take it that a reader at the end of that queue stopped all shedding. Shedding now passes over readers, which came too late for that run.

Our wrong guesses:

- **That saves lacked processor time in general.** With the threads for reads at nice 15 (and huge pages), a save took 6.4 s instead of 6.7, and a read 18 s instead of 5.
- **That the bounds on unsaved work were the limit.** Raised, they cut the time in steps that put by nearly half, and the gaps stayed. They also guard P5, so they could not have stayed raised.
- **That spares, and the 40% that a putter sends again for a slow partner, were waste.** Without them saves were no faster.
- **That followers could be tied like other readers.** One at the end of a queue then kept all of it in place, and a run ended with 40 s in which a few workers ran alone.

## Healthy workers were fenced

In the second row 195 workers were fenced in one second, nearly all of one bank, 12 s after a machine was destroyed. **We still do not know why.** With 442 workers at one bank, and six busy loops on each of its two-core machines, we stalled
the leader's server for 2 and 4 s, and twice stopped the leader for 3 s. Nobody was fenced.

The last row had 7 such fences, all on one machine within 3 s. Its host was taking half of its time, and one of its workers was saving 400 MB and had many loans out.

We have since [found and removed](overload.md) ways in which a late leader lost all its workers' links at once, and a starved worker its last second. They fit both cases, but no log shows that they were the cause.
