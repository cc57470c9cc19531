# What the port and the fixes of losses cost

**The question.** 5ad6e15e had cost `scatter` 5 to 13%, and [its port](unlanded-work.md) changes the ready queue. Every write of a log now syncs twice. Is anything slower?

Release builds of d30d071b and cec7fcb3 ran in turns on a quiet machine of 32 cores, with seeds 9417 to 9419 and no warm-up. Every answer was exact.

| | d30d071b | cec7fcb3 | by medians |
|---|---|---|---|
| the main job on 256 network namespaces with narrow links, % of the slots' time | 65.5, 53.9, 59.4 | 66.8, 55.4, 56.0 | 0.94 |
| `search --blocking --slots 64 --tasks 600000 --depth 1000 --task-ms 10 --tables 90`, thousands of tasks a second | 43.9, 44.2, 42.3 | 42.9, 40.9, 46.2 | 0.98 |
| the same with `--tasks 3000000 --task-ms 0.5 --tables 450` | 217, 234, 226 | 196, 226, 246 | 1.00 |
| `scatter --tasks 5000000` | 626, 685, 664 | 641, 677, 690 | 1.02 |
| `chain --depth 5000` | 14.2, 16.5, 15.2 | 13.6, 15.2, 17.3 | 1.00 |
| `latency`, median ms to the verdict | 4.28, 3.62, 3.92 | 4.66, 3.65, 3.55 | 0.93 |
| its 99th percentile | 6.91, 5.62, 6.30 | 7.25, 6.02, 5.43 | 0.95 |
| `weather --kinds jobs`, median ms by which a small job is late | | 27.7, 26.1, 27.6 | |
| its 99th percentile | | 181, 176, 190 | |

All but the first row had 16 cores, and all but that and `weather` 8 workers and 2 banks.

**The answer** is that three runs show no change: each new median lies within the old range. The main job's seeds differ by more than the builds do, and two of its three pairs are higher.

**Not measured:** each change by itself, runs with kills, slow disks, Python, and small jobs at 1,000 at once. The simulator takes a fifth longer for a seed, in one pair of runs.
