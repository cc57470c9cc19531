# Where the main job's time goes

Only the table's column "before" measured released code, bb87b84a. All else measured [work that was never released](unreleased/README.md), whose gains today's code lacks.
Its scripts are those of 9d16dd4c, and the other commits that it names are earlier states of that one.

## The questions

[The rig](escrows.md#what-it-gained) gives escrows 93% at the slice's length. But its banks have 12 slots and not 250, its tables are a fiftieth, and only their bytes are slowed. So only machines can say:

1. Why does a save take 4 s between VMs, when plain TCP needs 1.6? Sixteen machines are enough.
2. Where does the whole slice lose its time now, with 4,000 workers and 16 banks? That needs the slots and the links, but not a machine for every four workers: about 200.
3. Does what we then change hold on about 1,000, under faults, to the verdict?
4. That was one run, and the bank, the pace of joining and the store have changed since. Does the figure hold for the final code and a new seed, on as many machines? And do 4,000 workers that start beside their banks now join evenly? One machine never had their storm of fences.

**On 500 machines, under faults, the slice used 86.9% of 4,000 slots in one run and [95.5% in the next](#the-final-code), where it had 61% on 800.** So the aim of 95 was met once, and is not shown to hold. No more than 500 machines were to be had.
Every run below was exact, and is a single run. The VMs share their hosts and tunnel their network through their own cores, so runs of one build differ by several points. [`bench/fleet`](../bench/fleet) has the scripts.

## The table

The slice has 22 million tasks of 43 ms, a depth of 550, and 3,300 tables of 10 to 500 MB. It ran on 4,000 workers of one slot and 16 banks of three replicas, with fsync and TLS, in optimised builds without LTO.
A machine was destroyed every minute, one in 100 failed every task, and the first bank's leader was killed. **The limit** is the tasks' nominal time over the slots that were alive and sound. It allows nothing for making or reading tables, nor for the start and the tail.

| | before: bb87b84a | after: the change of fad6b5e8 |
|---|---|---|
| two-core machines for workers; machines for banks | 199; 12 of six cores | 451; 48 of two |
| seed | 9701 | 9711 |
| **seconds to the verdict; the limit** | **296.6; 242.5: 81.8%** | **276.7; 240.3: 86.9%** |
| until the last table was freed | 0.04 more | 0.06 more |
| fenced; requeued; fetched | 80; 5,724; 242 GB | 36; 5,856; 304 GB |
| **Phases.** The second at which half of the machines were through; 90%; the last | | |
| the start: all of a machine's slots are at work | 6.4; 22.4; 60.3 | 5.5; 8.5; 16.5 |
| the search: they last are | 272.3; 285.3; 287.3 | 260.7; 270.5; 272.5 |
| the tail: its last task ends | 292.3; 293.3; 294.3 | 274.5; 275.5; 277.5 |
| **Requests.** Typical; the slowest 1%, in seconds | | |
| a chain's step waits to start | 0.11; 3.4 | 0.07; 2.7 |
| a table is made | 0.80; 16.7 | 0.72; 9.5 |
| its put returns | 0.00; 7.8 | 0.00; 0.02 |
| it is saved | 4.4; 26.5 | 3.8; 12.5 |
| a task reads one | 0.36; 20.5 | 0.21; 10.3 |
| **Slots,** until 90% of the machines have ended, in percent | | |
| in tasks' own time | 88.2 | 88.9 |
| of that, late: 43 ms took | 45.8 ms | 43.8 ms |
| reading a table, mostly waiting for it | 3.6 | 2.4 |
| making one; waiting in its put | 0.6; 0.1 | 0.5; 0.0 |
| waiting for a task | 7.6 | 8.2 |
| **Workers' cores:** allback; the rest, mostly tunnels; taken by the host; waiting for the disk; idle | 27; 25; 15; 0.3; 32 | 16; 15; 7; 0.2; 62 |
| each machine sent, in MB/s; its disk was busy, in percent | 38; 5.6 | 19; 2.4 |
| **Banks' cores,** the same five | 19; 19; 14; 5.5; 42 | 15; 17; 7; 2.0; 59 |
| allback's CPU for a task, in µs: workers, with all that tables cost; banks | 1,412; 188 | 1,811; 182 |

The two columns differ in their machines as much as in their code, so they do not measure the change. The first judges its first two phases by the runs that began, and the second by the slots' time. Phases are sampled once a second.
A reader may lend its slot to another task while it waits, so the slots' true idle time is up to two points more. In the second run the workers of a machine were told to join the same bank, since these tunnels delay the first packet to each new peer.

**Why the last were last.** The long tail is 2 s, and no machine is slow: they all wait for the same chain. In the second run three chains ended at 253 to 261 s and the fourth at 273, and one chain alone fills half of the slots.
That one had spent 174 s waiting to start its steps, 71 making tables and 24 working. The last 4 s went to tasks that read its last table.

So the slots mostly **wait,** and the machines are far from busy. For 72 s the root's bush fills 99% of the slots, while the chains get their fair turns and reach a depth of 30. After that each must gain a level in 0.33 s, and takes about 0.38: 0.21 to start, 0.12 to make tables and 0.045 to work.

## Why a save takes 4 s

It is cores, and not the link or the disk. On eight machines of each size, for 255 MB:

| seconds | two cores | one core |
|---|---|---|
| plain TCP to one disk, synced | 1.3, 1.4 | 2.1, 1.8 |
| to two at once; through one to the other | 1.8, 1.7; 2.3, 2.1 | 2.5, 2.3; 2.8, 2.8 |
| allback, with three copies: the quickest of about 20 in a search | 1.4 | 2.6 |
| their median; the slowest | 2.2; 4.5 | 5.1; 10.7 |

A save alone is as quick as plain TCP. But those 35 tables took 295 core-seconds in all, of which allback had half, and the hosts took 122 more. That is up to 9 for each, with its making, its readers and the tasks beside it.
So a save fills most of three small machines for its time, and whatever else they do adds to it. On the fleet a task's 43 ms took 43.3 on a machine that moved no table, and 47.0 on one that moved 150 MB/s.

## What we tried

A job of depth 250 and 10 million tasks, with a limit of 108.6 s, on one set of 200 machines, with seed 9702 and no fault but the broken machines. [The patch](../lab/slice) has the switches. Of the slots' time, "taken" is a rough mean from the end of the root's bush until the first chain ends.

| | machines for banks | seconds | taken | a step waits, on average | a chain's seconds in puts, at most |
|---|---|---|---|---|---|
| as it was at 86f05e8d | 12 | 150.0 | 80% | 0.30 | 11.5 |
| overflow, stuck | 12 | 146.1 | 80% | 0.31 | 7.6 |
| overflow, pace, lines | 12 | 135.9 | 86% | 0.29 | 3.5 |
| lazy | 12 | 141.8 | 88% | 0.28 | 11.2 |
| overflow, shed deep | 48 | 138.6 | 85% | 0.18 | 17.9 |
| those, lazy | 48 | 142.5 | 88% | 0.21 | not kept |
| those, stuck, pace, lines | 48 | 140.1 | 90% | 0.24 | 12.7 |
| overflow, shed deep, **window, asking** | 48 | 144.3 | 86% | 0.19 | 0.1 |
| those, and loans even in a full cluster | 48 | 140.9 | 92% | 0.22 | 0.1 |
| overflow, window, asking, pace, stuck even in a full cluster | 48 | 134.1 | 92% | 0.29 | 0.1 |

We changed too much at a time for what the noise allows, so **only the window's gain is shown by itself.** The lazy runs each end with a tail of 10 to 15 s, which comes of the crude trial.

- **Window** (kept). A worker could leave only its own part of the machine's window unsaved: 100 MB of 2 GB among 20. So one put in twelve waited, the root's second among them. It may now use what its neighbours leave.
- **Overflow** (kept). What a hot key's worker had no room for went to the bank's queue, which is served deepest first. A chain's step is shallow at first, and waited there for up to 37 s. It now goes to the emptiest of three workers.
  That empties the queue on the shorter job. On the slice it does not: queues reach the limit of 128, the banks had 29,000 tasks, and one step still waited 36 s.
- **Asking** (kept). In one sample banks believed that 2% of the slots were idle when 17% were. A worker that runs dry commits at its pace, the bank asks another to shed, that one commits at its pace, and the bank delivers: about 130 ms, by those paces.
  Now it asks three neighbours at once, up to four times, for a task that no bank has heard of, and gets that as a loan. In the simulator, with 24 workers and syncs of up to 60, 150 and 300 ms, a line with bushes took 12.6, 14.2 and 17.2 s in place of 14.2, 17.3 and 23.6. With too few tasks to go round it gained 2, −2 and 12%.
- **Pace** (kept). The workers of a bank beyond the first 16 count for half in its pace of commits, which makes 33 ms of 62 for 250. The banks' CPU for a task did not rise.
- **Shed deep** (lost). The shallowest task is both the next to run and the first to be shed, so a chain's step moved at seven hops in ten. Shedding the deepest shortened its waits, but moved a fifth more tasks, and the chains' making took up to twice as long.
- **Loans in a full cluster** (lost). They fill the slots, and cost so much CPU on 20 workers to two cores that a task took 47 ms.
- **Lines** (no gain seen). Families deeper than 24 or 28 go first, to keep the root's bush for the gaps. By the time that a chain is so deep, little of that bush is left.
- **Stuck** (open). A worker whose run has lasted twice the mean gives up its queue. Two fifths of a slot's time are in such runs. Done in a full cluster too, it cost three points while the root's bush lasted.
- **Lazy** (open). See below.

Our wrong guesses: that the banks' machines were not in the way, when those with two leaders wrote half as many entries as the rest, and hoarded tasks; that four tasks for each slot were plenty; and that the simulator would show the gap.
It fills 98 to 100% of 500 slots, and is too slow for 4,000.

## What stands in the way

**Nine tables in ten get all their copies, and nearly all of those are freed within seconds.** Their readers go to the putter anyway. Those saves take the cores on which the chains make their tables.
So we let a save wait 40 s for each GB, at most 15, unless its table is read eight times, and had stuck workers give up their queues while slots idle. On the same 447 machines and seed, with a leader killed but no machine destroyed:

| | as it is | lazy and stuck |
|---|---|---|
| tables saved, of 3,300; each machine sent | 3,029; 19 MB/s | 1,746; 11 MB/s |
| a chain's making | 59 to 71 s | 26 to 41 s |
| slots taken after the root's bush | 85 to 97% | 95 to 98% |
| 90% of the machines had ended, of a limit of 240 to 242 s | 275 s | **257 s: 94%** |
| the verdict | 277 s | 275 s |

The last 18 s are readers that waited for a save which had not begun, since the trial only sleeps. The VMs were warm by then, and their hosts took half as much, so not all of the gain is ours.

It is not built, because a save must begin as soon as anything waits for it: a reader, a call that cannot be undone, a result or a cancel in an escrow, a cut or a drain. Most of those wait at a bank, for an escrow that may lie inside others, and nothing yet leads from there to the putters. Without that such programs get slower by the whole delay.
With it, we expect 93 to 94%. The start and the tail of this job take 5 s of 240 at the least, and late wake-ups 1%, so about 97% is the most.

## What else the fleet showed

- **Workers that start beside their banks all joined the first,** which never recovered: [the swamped first bank](unreleased/swamped-first-bank.md). Its cure has since held on a fleet.
- **In the lazy run 64 healthy workers were fenced,** all of the first bank, 2 s after its leader was killed. In another run of 200 machines four were, with no fault. We traced neither. The tunnels' delay before the first packet to the new leader may explain the first.

## The final code

The same job, layout and faults as in the second column above, at ae0ecb0c with seed 9813, on a new set of 500 machines. Four were destroyed, five failed every task, and the first bank's leader was killed after about 140 s.

| | |
|---|---|
| **seconds to the verdict; the limit** | **251.3; 240.1: 95.5%** |
| until the last table was freed | 0.07 more |
| fenced; requeued; fetched | 35, which is the destroyed machines' workers; 2,245; 205 GB |
| **Phases.** Half of the machines; 90%; the last | |
| all of a machine's slots are at work | 3.4; 5.4; 13.4 |
| they last are | 247.4; 247.4; 248.4 |
| its last task ends | 249.4; 251.3; 251.4 |
| **Requests.** Typical; the slowest 1%, in seconds | |
| a chain's step waits to start | 0.18; 2.8 |
| a table is made | 0.38; 5.2 |
| its put returns | 0.00; 0.02 |
| it is saved | 1.8; 6.8 |
| a task reads one | 0.06; 3.7 |
| **Slots,** in percent: in tasks' own time; reading; making; waiting for a task | 96.8; 0.8; 0.3; 2.1 |
| 43 ms took | 43.5 ms |
| **Workers' cores:** allback; the rest; the host; the disk; idle | 10; 9; 7; 0.2; 74 |
| **Banks' cores,** the same five | 12; 17; 7; 3.7; 62 |
| allback's CPU for a task, in µs: workers, with all that tables cost; banks | 1,056; 130 |

All four chains ended within 0.7 s of each other, and the last 3 s went to tasks that read their last tables. From the twelfth second until then, the slots began 95 to 100% of the runs that they could.

**We did not earn the nine points, or cannot show that we did.** Nothing between the two runs was meant to speed this job up. What differs is thin LTO in the build, the seed, the machines, and [the first rest of a link](unreleased/first-rest-was-too-short.md).
Making a table is the workload's own code, and took half as long: 28 to 38 s for a chain, against 59 to 71. So the machines were probably quicker, and the seed had a third fewer bytes fetched.

That agrees with the diagnosis above. The job has a cliff: while each chain gains a level faster than the slots finish the bush beside it, the slots are full, and once it does not, they wait. Quick machines are on one side and slow ones on the other.
Lazy saves would move slow machines to the good side, and are still the next step.
