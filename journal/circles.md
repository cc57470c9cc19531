# Circles: freeing tables while a bank is down

Circles are gone, since [no loan leaves its bank](local-loans.md) any more. Commit 83d1aa16 has them.

## The problem, and how we knew

A table that a borrower puts and passes on is [held back](loans.md#stray-references) until every worker of every bank has cleared an epoch. A bank that is down clears
nothing. So with one bank stopped, no such table was freed, even in a job that began later. An outside check found it: twenty keyed chains that put 8 KB a step, with at most 40 tables
referenced, piled up 74,300, and in a minute the disks were at their budget and the job stood still. Our own tests had asked for frees only after the cluster was healed.

## The designs

Only the last was built, so the others have reasons and no figures.

| design | why not, or why |
|---|---|
| **Skip a bank that has been silent for long.** | Nobody has fenced its workers, and one of them may still hold a loan. The model frees a table under it in seven steps. |
| **Each loan names the banks that it excludes,** and onward loans inherit that. | Sound, and it could free an old table that only new lines have had. But a fence holds back whatever its worker *ever* lent, and a return hands tables to lines that the borrower never hears of. Every branch, loose handle, return and share that is held back would need a set of banks. |
| **Send such tables through the banks while one is down.** | Nothing would be held back, but every chain would fall to the pace of the log, which is what "other banks carry on" rules out. |
| **Each bank logs a circle, and tables that are opened afterwards never leave it.** | Chosen. It asks how old a *table* is, and not where a line has been, so it covers every reason for holding one back. A worker needs only a filter on what it sends. |

## How it works

1. A leader that has not heard a bank for 2 s logs a **circle**: the banks that it does hear. That begins an epoch. From then on the bank sends no batch outside the circle, and a worker that has heard of
   the epoch sends no datagram there.
2. When every bank in the circle has drawn the same one, and all their workers have cleared all those epochs, each bank notes the serial number of the next table that it will open. Tables from there on are **new**.
3. Nobody outside can know of a new table. So it goes as soon as the circle has cleared its epoch. Old tables wait for every bank, as before.

The timeout decides only when to try. Opening a circle again needs no agreement: a bank's news says in one breath what its workers have cleared and which circle they have kept to since when, and no line of a
cleared epoch is left to lend afterwards.

## What we nearly got wrong

- **A fenced worker never hears of the circle.** Its bank stops waiting for it, but a worker of another bank may not know of the fence yet, and lend it a new table, which it would lend on to anyone. So datagrams carry a **stamp**: the
  epoch that their sender had cleared. A worker ignores one whose stamp it has not heard of, and passes on the highest that it has had. Without a circle stamps do not rise.
- **Several rules assumed that no bank is more than one epoch ahead of another,** and a circle runs ahead without limit. So an epoch is now a round and a step. Rounds keep the old rule, and only circles take steps.
- **A claim that could not be passed was held back for two rounds,** in case its owner's bank was ahead. Every cancelled scope would then have left tables waiting for the bank that is down. A claim now carries the epoch of its owner's bank.
- **A circle is a list of who is in, not of who is out.** Otherwise a bank that had opened its own and was then written off would simply have dropped out of the count.

## The model

`models/src/circles.rs` was written before the code. It has two banks and a silent third, fenced workers that carry on, old news from deposed leaders, and circles that open and close. It catches eight planted flaws, and
found none in the design, in 133,000 to 10.9 million states. The first version let workers hear any news that their bank had ever had, and ran out of 8 GB. It leaves out returns, claims and removals, which
`allback-sim --outages` has. Leases hide the races of fenced workers from the simulator, so stamps are tested only by the model and by unit tests.

## Figures

[The test](../crates/cli/tests/end_to_end/outages.rs) runs twenty keyed chains of 10 ms steps that put 8 KB each, on six workers and three banks, one of which is stopped. On 8 cores of a shared machine
it ran at 1,789 and then 1,793 tasks a second, with 4,216 and then 4,047 tables live (one run).

## What five minutes showed

That test was short, and allowed half of the tables to stay. With the bank down for five minutes, at about 1,050 tasks a second, the disks went from 9,000 copies to 80,000, though the banks had only 2,600 tables.
The stopped bank's workers are not fenced, so their disks were still listed and got copies. But a free reaches a worker only through its own bank. Such disks are now a last resort.
A bank with fewer than three failure domains of its own saves at the others', so this hit small banks only.

Since then, with the first bank down for five minutes and with another (one run each, on a busy machine), the pace was about 1,000 tasks a second at the start and at the end, and there were 6,500 to 7,200 copies at the end.
Replicas grew from 4 to 48 MB, with their logs, as they do with no outage. So did workers, from 13 to between 44 and 78 MB. That is the C library's allocator: with one arena they stayed at 16.
The test allows 64 MB of growth, so its five-minute form failed in the run where a worker grew by 65.

**The arenas were only where it showed.** Emptying a [pack](packs.md) read all of its live copies at once and wrote them from one buffer, on any thread of a pool. Each of those threads' arenas kept its largest
need, up to 3 MB with 30 KB in use. `malloc_trim` gave back only 5 of 37 MB, and a library should not limit its program's arenas. Packs are now moved and written in portions of 512 KiB.
Workers then ended at 26 to 32 MB at 1,100 to 1,300 tasks a second, against 35 to 38 MB at 800 before (one run of each outage, on a busy machine).

**Those runs also found copies at the stopped bank again,** once the machine's disk had stalled. A disk that had just been slow counted for no more than one that was away, and spare copies went there too. Now neither happens.

## What a bank that stops under load showed

All of those tests stopped a bank that had done little or nothing. After 5 s of load, the black-box check found 293 of 2,038 new tables still there when the bank came back.
Some workers had borrowed tables whose home had just stopped. They could get no share of those, so they never cleared an epoch, and no circle ever held.

Such a table is an old one, and waits for every bank anyway. So a worker now says two things: what it has cleared for all tables, and what for those whose homes are in the circle. Only the circle uses the second.
To drop those references instead would mean leaving, for one that is in `cx.kept`. The model has such a worker, and two flaws about it. It is also tested by a story, by `--outages` and by the check's `loans-stranded`.

## What is left

- Tables that exist when the bank goes down, or are put in the 4 s or so until the circle holds, wait for it if they are held back.
- Whenever the circle changes, as when a second bank is away for over 2 s, all tables so far count as old. Each such change strands the tables of some seconds until every bank is back.
- If two banks cannot hear each other but a third hears both, no two circles agree, and the third [relays](bugs/two-banks-apart.md) what they have cleared, and the shares of tables that their workers have borrowed.
  That frees nothing while some other bank is down.
