# A benchmark that cannot be fitted

## The problem, and how we knew

allback was near its bound on `search`, `relay` and `library`, for which it had been tuned, and far from it on programs that were drawn at random. Each miss had
been given a rule of its own. [`bench shapes`](../bench/README.md#shapes-programs-that-nobody-chose) draws a new program from every seed, so a rule that fits one shows as nothing in the median.

## Choices

| question | choice | why not the other way |
|---|---|---|
| What is a shape scaled by? | The cluster's size and round figures for its speed | With the measured figures, two versions would be given different programs for one seed. |
| What gives way if eight steps are already too much? | How often bushes put, and then the number of lines | 64 lines that each put 500 MB need 32 GB at once. Shrinking the tables would narrow the range that matters most. |
| Which bytes "outlive their save"? | Those that are needed for longer than one save takes, if no task ever waits | Any real run keeps them longer, but then a slower scheduler would earn a higher bound. |
| Which bytes must a step fetch? | Only those that the step before put on another machine | An older table could have been sent ahead. This errs toward a lower bound. |
| How is a read checked? | The task hashes the bytes into the checksum, and the walk knows which table it should have had | A task that takes a table out of another cannot know what is in it. |
| What of work that a cancel may drop? | Only the path to the task that cancels is in the answer. The rest is counted, and must not exceed what exists. | Its reads go unchecked, since nobody can say which of them happen. |

## Where the bound cannot be reached

The ranges were not narrowed for these, and the bound was not raised.

- **Making bytes takes a core,** and the bound counts it only against slots. With 32 slots on 8 cores, a shape whose many lines do little but make large tables can need four times its bound. Scaling
  does count the cores, so such a shape shows by a bound well under 2 s, as seeds 1005 and 1030 do.
- **No scheduler knows which task will cancel a scope.** It runs about half of a bush before it meets that task, and the bound counts only the path to it. That matters when the bushes would fill the slots.

## Commit 7fccaff

Seeds 1000 to 1040, one run each, with 4 workers of 8 slots and one bank on 8 cores of a shared machine. Builds kept its other cores and its disk busy, so the figures are noisy and probably too high. Plain tools gave a round trip
of 0.05 ms, 4.1 ms for a sync, 1.2 GB/s for the disk and 3.2 GB/s for a link. The run was cut short before its report, so its answers were not confirmed. Those of seeds 1 to 24, at a quarter of the length, were all right.

| | shapes | median time over bound |
|---|---|---|
| all | 41 | **2.84**; quartiles 1.67 and 10.6; 20 over 3, 11 over 10, and **4 stopped at 20** |
| bound by their path | 14 | 3.2 |
| by the slots | 7 | 8.7 |
| by the disks | 20 | 2.7 |

The eleven that were over 10 are of three kinds.

| seeds | what they have in common |
|---|---|
| 1000, 1005, 1024, 1030, 1034, 1037 | Steps of 3 ms or less that move, and put tables of 59 to 209 MB. Each put waits for three copies. |
| 1029, 1031, 1040 | Every task puts a table that contains another. |
| 1015, 1017 | Tasks of 0.1 to 0.2 ms, all keyed, each bush in a scope, and lines of 5,000 steps that move. |

## With one put and the new scheduler

Seeds 5000 to 5026, which nobody had seen, at `--seconds 1`. Each ran once with either version, in turns of nine, with 8 workers and one bank on 16 cores of a quiet machine. The new version still had
[a rule](slice.md) that was taken out afterwards.

| | median | over 3 | the worst |
|---|---|---|---|
| 7fccaff | 2.03 | 7 | stopped at 20; 12.4; 9.5 |
| now | **1.67** | 6 | 16.2; 9.1; 6.1 |

We aimed for a median of 1.3 and a worst of 3. Two programs became clearly slower: seed 5011 took 9.0 s instead of 6.4, and 5007 took 3.3 instead of 2.9. The worst, 5006, took 52 s, and the disk measured three times
slower for its bound than in the other version's turn. In a longer run on a busy machine, the worst were of two kinds: tables of 80 MB or more beside a budget of 200 MB, and tasks of about 0.2 ms that put or read tables.

## A hundred new seeds

Commit b1c94d6, seeds 7000 to 7099 at `--seconds 1`, one run each, with 8 workers and 2 banks on 16 cores of a quiet VM. Every program that finished had the right answer.

| | median | within 1.3 | over 3 | over 10 | stopped at 20 |
|---|---|---|---|---|---|
| all 100 | **1.61** | 31 | 30 | 11 | 5 |
| the first 12 | 1.48 | 4 | 4 | 1 | 1 |
| those with 7fccaff, run next | 2.15 | 1 | 5 | 2 | 1 |

Both targets are missed. We looked into the worst of seeds 100 to 139, where the median was 2.06.

| kind | seeds | what holds it back |
|---|---|---|
| Tables of 80 MB or more, put in quick succession | 106, 107, 111, 118, 120, 123, 124, 129, 139 | They are saved, though the bound lets those go free that die sooner than a save takes. A save cost about 4 s of kernel time for each GB written. |
| Many lines that put megabytes | 125 | The same: it wrote 37 GB. Once the lines are slow, every table lives long enough to be saved, which slows them more. |
| Every task puts a tiny table that contains others | 114 | 850 µs of CPU for each, in three copies and the bank. With thousands of holds waiting, a worker's passes over all of them take about a fifth of the busy time. |
| Tasks of 0.1 to 0.3 ms that move and read | 119, 130, 132 | Wake-ups. Seed 132 took some 300 µs of CPU a task, where the bound allows 20, with a flat profile. |

**Some of the first kind cannot come near their bound on this budget.** Seed 111 makes ten tables of 435 MB along a path of 0.57 s. None may stay in a budget of 200 MB, and a step reads each, so nobody can know that it need not be kept.
Writing each just once, at the 2.2 GB/s that the disk syncs, is 2 s, or 3.5 times the bound. That excuses 3.5, and we took 19.

What we tried, in seconds, one run each. Two variants ran at a time, on 16 cores each and one disk.

| seed | 103 | 107 | 108 | 110 | 116 |
|---|---|---|---|---|---|
| a put with no room in memory waits for its save | 3.20 | 1.25 | 3.97 | 2.40 | 2.55 |
| **it moves its table to a file, and returns** | 2.64 | 1.47 | 2.90 | 2.17 | 2.37 |
| that, with huge pages for the whole heap | 1.85 | 1.16 | 2.49 | 2.24 | 2.41 |
| it stays in memory, over the budget | 1.75 | 1.12 | 2.50 | 2.10 | 2.42 |

We kept the second. The third is a setting of the program's own allocator, and the last breaks the budget.

| seed | 101 | 119 | 128 | 130 | 131 | 134 | 135 | 138 |
|---|---|---|---|---|---|---|---|---|
| as it is | 1.17 | 2.36 | 2.03 | 3.38 | 1.66 | 1.79 | 1.39 | 1.52 |
| holds are sealed after 100 ms and not 10, so that more tables die unsaved | 1.22 | 2.48 | 2.10 | 4.29 | 1.87 | 2.14 | 1.31 | 1.55 |
| that, and loans last at least 30 ms and not 4 | 1.31 | 2.45 | 1.49 | 4.35 | 1.64 | 1.76 | 1.50 | 1.67 |

Neither is in. We had expected the first to help, and it hurt. The second helps only seed 128, whose 57 moving lines fill the slots. Eight times as many saves at once gained nothing either.

## On 16 machines

The same commit, with two workers of 8 slots on each of 16 four-core VMs, and 2 banks on three more. Plain tools gave a round trip of 1.27 ms, 239 MB/s for a link and 378 MB/s for a disk. There was time for only seeds 7000 to 7018,
and that run was stopped before its report, so its answers were not confirmed. **The median was 2.52.** Nine of the 19 were over 3, and one was stopped at 20. Six of those nine have tasks of under 0.5 ms.
No worker was fenced, and two loans were taken back, both as `expired`.

Later, at 8528617, we ran **100 new seeds,** 9100 to 9199, on other such VMs, with a round trip of 2.02 ms, 188 MB/s for a link and 795 MB/s for a disk. **The median was 1.79.** 27 were over 3, and seven of those were stopped at 20. Every other answer was right,
and nobody was fenced. All nine that took over 10 put tables of 14 MB or more, so saves are what holds the worst back. It was not run in turns with 7fccaff.

**Should a task that seldom reads go to its table?** That [rule](slice.md#moving-the-task-to-the-table) had been measured only on the slice. We took ten seeds whose bushes map a large table one time in 64, and ran them once on two such clusters at the same time.
Every program that finished had the right answer.

| seconds; GB fetched | 8016 | 8019 | 8025 and 8026 | 8033 | 8038 | 8048 | 8060 | 8080 | 8086 | in all |
|---|---|---|---|---|---|---|---|---|---|---|
| it fetches the table | stopped; 26 | 3.9; 5.2 | 18.5; 43 | 2.0; 0.2 | 6.2; 9.4 | 15.6; 5.6 | 3.9; 1.8 | 7.6; 6.6 | 1.6; 1.6 | 59; 99 |
| **it goes there** | stopped; 22 | 4.7; 5.4 | 18.3; 22 | 1.3; 0.2 | 7.0; 8.8 | 12.1; 5.4 | 3.8; 1.3 | 7.9; 3.0 | 1.6; 1.2 | 57; 69 |

It saves three tenths of the bytes, and no time that we can tell from the noise. It stays, because on the slice the links are what is short.

## What a seed draws, and its bound

    allback bench shapes --count N [--seed S] [--seconds T] [--list]

Each of the seeds from S upwards draws one program. Its tasks block while they work, have no priorities, and spawn in a random
order. It has some long **lines**, whose steps shed **bushes** and put tables. `bench` prints each program's time over its
**bound**, then the median, the worst, and the command that repeats the worst. A program that takes 20 times its bound is
cancelled, and counts as 20. **Tune on seeds under 1,000, and judge on others.**

Each trait is drawn on its own, and sizes evenly in their logarithm.

| trait | range |
|---|---|
| a task's mean time; its spread | 0.1 to 100 ms; constant, or Pareto as in `search` |
| lines; a line's next step | 1 to 64, each at least half as long as the longest; anywhere, or on another worker |
| the bushes' work | 0.02 to 2 times what the slots can do while the longest line runs |
| keyed bush tasks; their keys | none, 30% or all; even, or Zipf |
| who puts a table | every step to one in 100; in a quarter of the shapes, bush tasks as often |
| a table's size; what it contains | 100 B to 500 MB; up to three tables that its task holds, or in half the shapes also took out of another |
| who reads 64 bytes of a table | steps or not; none, 1 in 64 or 1 in 4 of the others; by `map` or by `read` |
| a library that the root puts, and that half of all reads go to | in half the shapes: 12.5 to 800 MB in 1 to 16 tables |
| scopes | in half the shapes one for each bush, and in half of those a task of each bush cancels it |

**The cluster** should have a memory budget of 200 MB a machine, which a library can outgrow. A temporary one has that, and 8 slots a worker. A table that is too large to be mapped there is read.

**Scaling.** The lines are made as long as takes about T seconds, by default 2. The library and the luck of a heavy tail come on top. If lines of
eight steps are already too much, or over 256 MB of tables for each core would be in the making at once, the bushes put less often, and then the
lines are halved. Scaling uses only the numbers of workers, machines, slots and cores, so on the same cluster a seed always gives the same program.

**The answer** is the counts of tasks, tables and reads, and a checksum of every task's id, the bytes that it read, and how its scope ended. A plain walk gives
it. Work that a cancel may drop is no part of the answer or of the bound. **The bound** is the greatest of:

| | |
|---|---|
| `path` | The longest path: sleeps as plain ones measure, the making of tables' bytes, and half a round trip for each keyed task. If workers share no cache, also moving what a step reads of the table that the step before put on another worker: all of it for `map`. |
| `slots`, `cores` | All task time over the slots; 20 µs a task over the cores. |
| `disks`, `links` | The bytes that would outlive their save if no task ever waited: three times over what all disks sync; twice over what all links carry, or one task's over one link. |

`bench` measures the round trip, the link and the disk with plain sockets and files, **on its own machine.** For a fleet, measure them
with `ping`, `iperf3` and `dd`, and pass `--round-trip-ms`, `--link-rate`, `--disk-rate` and `--total-cores`. The report has them under `hardware`,
each program under `shapes`, and `median_ratio`, `worst_ratio`, `worst_seed`, `shapes_stopped` and `repeat_worst`.
