# Hand-overs and puts threw their copies away on a crowded link

**Found by** models that tested the tables and [an earlier fix](rescue-kept-to-a-slow-successor.md).

**How it showed.** Three workers left with 40 MB of small tables, and 30 s of notice. Their successors were behind one link of 2.5 MB/s. It carried 75 MB, and yet tables were lost.
And six puts of 50 MB hardly got on where 30% of the packets were dropped.

**Causes and fixes.**

- A save was given up after 1.5 s of silence, which a few lost packets in a row bring about. It now bears 10 s. Puts and hand-overs start a spare beside a copy that lags, so they need no quick failure.
- Tables that waited their turn looked slow, and got spares. Those and second copies took the link from first copies. Now no spare goes between two disks between which a first copy lags, and such a target gets one second copy at a time.
- A disk closed as soon as its worker had notice and no tasks, and refused copies that had all but arrived from workers with less time left. It now stays open for as long as its worker must stay anyway.

| Tables | lost before | lost now | seconds until each has a new copy |
|---|---|---|---|
| 1,000 of 40 KB | 73 | 0 | 18 |
| 200 of 200 KB | 20 to 32 | 0 | 24 |
| 44 of 1 MB | 0 to 27 | 0 | 19 |
| 40 of 1.1 MB | 0 | 0 | 20 |

Of the six puts, two had ended after 220 s. Now all take 164 s.

We had blamed the number of streams. Fewer would slow down every hand-over to disks whose syncs are slow, and proved needless.

**Not all of it was cured.** Of 18 runs with 200 tables on busy cores, [two still lost 2 and 29](hand-over-waited-for-cut-successors.md). They had made about 100 needless copies, probably as spares for a successor that was ahead.
To call off a small table's other rescues once one has arrived lost tables in five of six runs, though in a less optimised build on busier cores. It was dropped.

**Starved machines.** Four runs at once of `bench weather --kinds churn --seed 9403 --banks 4` on two cores still lose tables. In 170 s, the logs that they printed named 13 without a live copy before these fixes, and 3 after.
In a further four, 898 repairs failed for silence, and each failure has home shun its target. A longer wait for the handshake was undone before it was measured there, since it delays the way past a successor that is cut off.
Orders also went on for 8 s to a worker that was gone, while a starved bank was out of reach. Nobody has shown that the bytes could not have moved in time.

**Cost.** A routine repair to a worker that stops answering, but keeps its lease, fails after 10 s and not 1.5 s.
A put whose worker has just been cut off [stalled after 16 s](cut-off-put-stalled-late.md), and not 6 s.

A tester of these fixes [lost 2 to 6 of 100 tables](hand-over-waited-for-cut-successors.md) with 8 s of notice and most successors cut off, and 2 to 19 before them. A table has at most three orders, and probably all went to those.

**Tests.** `first_copies_that_lag_get_no_spares…`, `a_copy_outlasts_some_seconds_in_which_its_link_carries_nothing` and `a_disk_takes_copies_for_as_long_as_its_leaving_worker_waits_for_others`.
