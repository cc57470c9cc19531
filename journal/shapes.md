# A benchmark that cannot be fitted

## The problem, and how we knew

allback was near its bound on `search`, `relay` and `library`, for which it had been tuned, and far from it on programs that were drawn at random. Each miss had
been given a rule of its own. [`bench shapes`](../docs/workloads.md#shapes-programs-that-nobody-chose) draws a new program from every seed, so a rule that fits one shows as nothing in the median.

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
Neither 100 programs nor 16 machines have been run.
