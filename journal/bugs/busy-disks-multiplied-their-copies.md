# Busy disks multiplied their copies

**Found by** a model that ran the main job on 40 to 60 machines with disks of 20 MiB/s.

**How it showed.** Drafts took 483 GB for 1 GB of tables, and the job ran at 4%. On one machine, 16 puts of 30 MB to five such disks wrote 8.5 to 9.9 copies of each.

**Cause.** A copy counted as hung after 2 s without a chunk, as on any busy disk. Spares for hung copies had no bound, and each made the others look hung too.

| tried | copies written | |
|---|---|---|
| One spare at a time. A copy that has stood still for 5 s gives way to another. | 5.5 | Sockets hold half of such a table, so a copy that is nearly done stands still for longest. Those were thrown away. |
| Also learn from copies that go on after a standstill. | 4.2 | The longest standstill comes last, and so teaches nothing. |
| Also end a spare once no copy lags. | 4.4 | The next standstill began a new one. |
| Instead, each further spare only after a longer standstill. | 4.3 to 4.6 | Copies that were all in their sockets stood still for 17 s. No limit of the sender's can tell that from a hang. |
| **That, and the disk says when it has written more.** | 4.0, in 21 s where the disks need 14 | Chosen. |

**Fix.** The first spare comes after 2 s, as before. The second waits for a standstill of four times what the put's quickest copy took, between 2 and 15 s, and each later one for twice as long. It takes the place of the copy that stands still. A copy whose disk goes on writing it does not count as such.
So two disks that really hang still cost only seconds, since a sound one shows how quick a copy can be.

**Cost.** If a put's disks all hang, and so does its first spare, it waits for 15 s. Two slow copies are replaced one after the other. On busy disks nearly every put still makes its one spare, and a disk with a slow write still refuses new copies as if it hung. Saves have a new reply, `Writing`.

**Our own bug.** If three copies lagged at the same look, two gave way before the first spare had counted. The test then failed in four runs of six, and the figures above were taken with that bug.

**Test.** `a_put_starts_no_spare_for_each_copy_if_all_disks_keep_it_waiting`.
