# Hand-overs on starved machines

This study is from [5ad6e15e](unlanded-work.md). Its measurements hold, but its changes were not ported: [repairs](disk-conditions.md) were redesigned meanwhile. "Now" means that commit.

**The problem.** Four clusters of `allback bench weather --kinds churn --seed 9403 --banks 4` on two cores [lost tables despite notice](weather.md#nothing-lasts-the-search). That is 96 processes, and each fleet is replaced every 30 s.
**They still do.** This page has the causes that were removed, and what is left. Figures are single runs on a shared VM whose load went from 100 to 480, and one build lost 0 and 16 tables in different runs. So only large differences count.

## Where the time went

About 250 threads were ready to run, so each had 0.8% of a core, and every step from one thread to another was a wait. In an unoptimised build, a leaver's first order came after 1.2 s, and a copy of 2 MB took 2.2 s. One in ten of each took 5 s.
The banks' servers, the workers' drivers, consensus and the watch on memory took half of the cores. Tasks took 6 to 17%.

| cause | now |
|---|---|
| A copy was given up after 1.5 s of silence, with all idle connections to its receiver, and began anew elsewhere. | It waits 5 s. By then a worker that is silent has been fenced. |
| A repair read each chunk on another thread. | It reads eight at a time. |
| Home's repeat of an order had a finished copy made again. | For 3 s it gets the same answer. |
| A table had one order at a time, even one to a disk that had got notice since. | Each missing copy is ordered at once, and such an order is void. |
| 22% of all copies landed on a machine that already had notice. | That refuses repairs, and the source drops the others that wait for it. |
| All copies went to the one or two staying workers of their home's bank. | The least busy of four draws, two of them from any bank. Among equals, the worker that joined last. |
| 32 copies shared a source, so its death left all half made. | 16 MB at a time, ahead of reads and puts. A small table's last copy ranks as a rescue. |
| A repair waited 10 s for a small table, and for a disk whose notice had run out. | Neither waits. A restart can so leave a small table a fourth copy. |

| unoptimised, about a minute | copies given up for silence | tables missed, in each cluster |
|---|---|---|
| before | 435 | 17, 10, 11, 6 |
| the first three rows and the last | 16 | 0, 8, 5, 4 |
| and the fourth | 63 | 0, 3, 1, 2 |
| all but the fifth | 5 | 0, 0, 0, 0; but 8, 10, 16, 6 in a run of 80 s |

We measured in these steps, and not each row by itself. The limit of 16 MB was switched off alone: 330 copies were finished of 1,028 begun, against 399 of 829.

## The floor

In an optimised build the search only runs faster, and keeps about 140 tables of 2.2 MB. Three copies of those every 30 s are 31 MB/s for each cluster. **We reach 15 MB/s,** and lost 11 to 15 tables in 100 s.
At roughly 7 ms of a core for each MB, the four clusters would need 0.9 of their two cores for that, and their upkeep takes 0.85. So it could just be done if the searches all but stood still. It is no limit of physics.

With two clusters on those cores, no notice ran out among 33 departures, and both were exact.

## What failed

- **Tasks at nice 10,** under `churn,broken,slow,memory,hog`. The median copy went from 0.77 to 0.51 s, but the slowest tenth from 2.5 to 3.7 s, and 56 were given up where none had been. We think that tasks then hold their process's memory map for longer.
- **The youngest of four disks, whatever their load.** All copies then went to one machine. When that died, 399 were refused.
- **A large last copy as a rescue.** A put of 1 MB then waited behind 70 MB.
- **Counting an ordered copy as a safe one.** No table was then ever rescued: 5 of 845 copies went first, where 108 of 1,012 had.
- **A home that answers no put or read while a small table's rescue is 1.5 s overdue,** with a table's second copy a rescue too. That gave 22 MB/s, and lost 4 to 12 tables. It is the likeliest way on, but it cured nothing yet, and lets one slow leaver stall a whole bank. It is not in.

## Without notice

Under `churn,broken,slow,memory,hog` with seed 9301, a table's three disks went without notice within 5.3 s. A death is not known for the 2.5 s of a lease, and a copy then took 0.8 to 2.5 s. Only a shorter lease or more copies help there.

## Seats

We had blamed the rule that a working vote is not given up for one that lags. In the banks that we saw lost, **the spare did not listen until 5 to 12 s after its start,** which `weather` puts after the notice.
It makes ten syncs first, and on the shared disk a single one took up to 0.6 s. A spare that is already running has none of that. The syncs could be put off until its first write, which we have not tried.

Two rules changed all the same, each with a story in `consensus/tests/notice.rs`. A spare that lags will do once the seats that stay are no majority.
And a replica whose notice had run out was awaited for 10 s like any other, in which its spare even stopped being a learner. It no longer is.
Four clusters beside 16 busy loops on two cores then released 19 of 24 replicas in 48 s and lost no bank. While four more used the same disk, none was released, with or without these rules.
