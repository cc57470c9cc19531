# One put for a table of any size

Large puts have since been made to [wait for their saves again](bugs/late-verdict-after-puts.md), and the measure of the disks is gone.

## The problem, and how we knew

A slice of the customer's job used 48% of 4,000 slots. One step of a chain in eight puts a table of 10 to 500 MB, and waited seconds for its three copies. [Drafts](drafts.md) and
[stubs](stubs.md) had removed that wait, but only up to 1 MiB, because a commit that named one held up all of its worker's other work. So `relay` cost five times as much at 24 KB as at 12, and
again at 1.5 MB as at 768 KB.

## The designs

| design | why not, or why |
|---|---|
| Only [save faster](saving-in-parallel.md). | We did that too. A put still costs a line the time of a save. |
| Raise the limit of drafts, and keep holding the whole commit. | Every job on the putter's worker stops for seconds, and the worker leaves after five. |
| Lineage, as in Ray: log at once, and run the putter again if the bytes are lost. | It needs the same bytes twice, which a prover with a time limit does not give. Not built. |
| **Hold only the run that needs the table, and what descends from it.** | Chosen. Every put by a task is then a draft. |

A [**hold**](../crates/worker/src/tasks/holds.rs) is a loan from a worker to itself, so it needed no new way to count, merge or drop work. The rest followed.

- **Readers use the store.** The putter [offers](../crates/store/src/unsaved.rs) its bytes as if they were a saved copy, so chunks, hashes, the shared cache and partial reads all apply. That replaced the transfer in datagrams.
  Only a few readers are served, since they share a link with the save. The others wait for the copies.
- **Returns may carry stubs.** That was a flaw of the model while it could hold up the owner's commit for ever. A hold can be given up, which only runs its task again.
- **A datagram lists two levels of references,** and a stub stands for all below. Its saver says when that is saved. So a line of tables that each contain the last carries the same on every hop.
- **[Renewals](../crates/worker/src/tasks/renewals.rs) go down the line,** which would otherwise halt a second ahead of the log. They had gained nothing while saves took milliseconds.
- **A put waits for what exceeds three seconds of saving,** by its worker's own measure. That bounds the work that dies with the worker, and the wait for the verdict after the last task.

## Figures

`relay` in ms a hop, with 8 workers and 2 banks on 16 cores of a quiet VM. Medians of three runs in turns. The first table is a later series, on another VM, after a change that touches only its sizes.

| | 1.5 KB | 6 KB | 12 KB | 24 KB | 48 KB | 192 KB | 384 KB | 768 KB | 1.5 MB |
|---|---|---|---|---|---|---|---|---|---|
| 7fccaff | 0.34 | 0.41 | 0.41 | 2.66 | 2.67 | 2.95 | 3.45 | 5.82 | 25.5 |
| now | 0.39 | 0.44 | 0.46 | **1.12** | **1.35** | **2.07** | 3.13 | 4.94 | **11.2** |

| | 1.5 MB | 3 MB | 6 MB | 12 MB | 24 MB | 49 MB | 98 MB | 196 MB | 393 MB |
|---|---|---|---|---|---|---|---|---|---|
| 7fccaff | 23.7 | 35.6 | 55.7 | 94 | 165 | 329 | 732 | 1,470 | 2,766 |
| now | 11.8 | 18.6 | 34.8 | 55 | 94 | 200 | 406 | 803 | 1,762 |

The dearest doubling costs 2.4 times, where a table stops fitting in a datagram. The smallest sizes are 7 to 15% slower, which is about the spread between runs.

| `line` of 0.2 ms steps, ms a hop | tables that contain nothing | each contains the last |
|---|---|---|
| 1 KB | 0.54 | 0.96, which misses our aim of 1.5 times |
| 30 KB | 0.63 | 0.69 |

**`shapes` did not gain where every task puts a tiny table that contains others,** since all of those must be saved. On a busy machine, single runs of seeds 1029 and 1040 were from as fast as 7fccaff to half as fast, and 9 to over 20 times
their bound. No core was busy, so we suspect the round trips of each save, of which a worker makes 32 at a time. Saving many small tables in one request is the next thing to try. Seeds 1000, 1002, 1005, 1011 and 1031 showed no clear change there either. They have not been run on a quiet machine.

### Lost packets

A datagram of 12 KB is nine fragments, so at 1% loss one in twelve was lost, and its line waited some 100 ms for a reminder.

| option | |
|---|---|
| Acknowledge every datagram. | Twice the datagrams, a timer for each, and a round trip to estimate for millions of pairs. Not built. |
| Send parity fragments. | We would have to fragment for ourselves, and to know each path's MTU. Not built, though we [split datagrams since](bugs/fragments-dropped.md). |
| **Follow a large datagram with a tiny [trailer](../crates/net/src/datagram.rs).** A reader that gets only that asks again. | Chosen: no timer, and no cost for small datagrams. |

Larger tables go over TCP, where a lost request or last packet costs 200 ms. Those connections now ask for 20 ms, which Linux allows since 6.15. On a busy machine that took a hop from 33 and 46 ms to 28 and 25.

The same VM, over a loopback with an MTU of 1,500 and no segmentation offload. Ranges of three runs:

| `relay`, ms a hop | 12 KB | with 1% loss | 200 KB | with 1% loss |
|---|---|---|---|---|
| 7fccaff | 0.48 to 0.53 | 13.9 to 20.3 | 3.5 to 5.1 | 78 to 94 |
| now | 0.41 to 1.03 | **1.09 to 1.82** | 7.4 to 8.5 | **9.6 to 21.3** |

Without loss 200 KB is slower there than it was. We take that to be the cost of 140 TCP segments that are each handled alone, where there were four datagrams, but have not traced it.

### Slow disks

The three seconds were first an estimate: 200 MB/s until a save of 16 MiB had shown better, and a put slept for the excess whatever became of its save. With simulated disks of 4 MB/s a verdict came 26 s after
the last task, and 25 s if the tables were tiny, since those were never measured. On real processes with links of 80 Mbit/s it took 11 and 17 s.

| option | |
|---|---|
| Assume slower disks. | Any figure is too fast for some, and makes every other wait. Not built. |
| Have each worker's first large put wait for its whole save. | Sound, but among 4,000 workers most large puts are a first. Not built. |
| Bytes over the time that the worker has been saving, decaying. | 32 saves that end together look like a burst of speed. Not built. |
| **Measure as TCP's BBR does, and count a large save as it goes.** | Chosen. A put waits until the rest is seen to need under 3 s. Its first 32 MiB count only at the end, since they may be in buffers. |

Those two stories now take under 4 s, and the black-box check's `tail-put` under 0.4 s. A first put of over 6 MB would wait for about its first 40 MB, so a bank tells its workers the mean of what they have measured.
Each home bank has its own measure and its own turns to save. Before, one table whose home was down made all of a worker's puts wait for their own saves, and 32 of them would have stopped all saving.

## What is left

- **A table that leaves as a stub is always saved,** even if it dies a hop later. Its saver cannot know who still has the stub.
- **The model's table contains nothing.** Stubs that stand for other stubs are tried only by the simulator and the black-box check.

## What failed, and wrong guesses

- **We thought that the ordinary read would do for every size.** It asks for an outline and then for bytes, and shares anything over 256 KiB through a file. At 384 and 768 KB it took 1.7 and 1.5 times as long as the datagrams had, and 24 KB cost
  3.8 times 12 KB. Now a table of up to 1 MiB comes with its outline, into private memory.
- **A stray that waited for a lost table kept its slot** until its claim was given up, and duplicates of an old renewal kept putting that off. One seed in 3,000 broke P5. It is now abandoned as soon as the table is lost.
- **We let every renewal put off the end of its claim.** Late duplicates then kept a stray's flush in its worker's only slot, and a fenced worker's kept another from leaving its retired bank. Each broke P5 in about one seed
  in a thousand, once the scheduler had changed. A claim that is in the way now ends when it would have without renewals.
- **Letting the next save begin before home has recorded the last** gained nothing that we could measure, and came out again.
- **A reader looked now and then whether its table was lost,** but meanwhile waits for bytes had stopped polling. It would have waited for ever. We found that by reading: the simulator has its own stand-in for that wait.
