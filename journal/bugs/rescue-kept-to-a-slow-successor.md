# A lone large table was lost beside idle, quick successors

**Found by** a model that tested [an earlier fix](hand-over-wasted-its-notice.md).

**How it showed.** Three workers with one table of 90 MB got 30 s of notice. One of their three successors was behind a link of 2.5 MB/s. Whenever that one was drawn, the table was lost.

**Cause.** A spare copy began only once another disk had been twice as quick, and no other had had the chance.

**Fix.** A source says each second how far it has come. If only leaving disks have a table, and its copy needs over 3 s more, a second copy [races](../../crates/catalog/src/races.rs) it.
That is called off unless it has at most half as long to go. Races begin one at a time, a disk that has lost one is in no other, and the pause after a lost one grows: 0, 4, 16 and 60 s.

| The first new copy arrives after | one slow successor, 90 MB | all behind that one link, 45 MB |
|---|---|---|
| Every copy that lags gets spares. | in time | lost |
| Only once another disk has been quicker. | lost | 19 s |
| **A race.** | 3 s, and 4 s with two slow ones | 21 s |

A spare with a fixed time limit would need no reports, but would turn down a successor that is ten times quicker and still not quick. It was not built.

**Cost.** 2 s on a shared link. The messages have changed.

**Test.** `a_lone_large_table_gets_past_slow_successors_and_loses_little_if_all_share_one_link`.

**What was left.** Of 200 tables of 200 KB behind that link, 19 to 32 are lost, with races or without. The sources' logs are full of copies that time out.
To run 18 copies at once in place of 144 lost 0 and 7 of those. But it lost 9 of 44 tables of 1 MB and 10 of 40 of 1.1 MB, which are otherwise all saved, so it was dropped.
That was an unoptimised build on busy cores. On idle ones it lost none of the 200 and 2 of the 44, and made 63 copies of the 40: those that wait for their turn seem to lag, and get spares.
[The cure](hand-over-overran-a-link.md) was not fewer streams.
