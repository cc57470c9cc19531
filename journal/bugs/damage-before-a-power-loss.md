# Damage to a record of the last 100 ms before a power loss was taken for a torn write

**How it showed.** On a loop device, we submitted two jobs, copied the image as a power loss would leave it, and flipped a bit in the log's last record. In five runs of five the replica
started without that record, and without a word. The review of f82361c found it, and [the first fix](lost-end-of-the-log.md) left this part.

**Cause.** `end-of-log` was synced by another thread, at most every 100 ms. So a record could be confirmed that no durable note covered.

**Fix.** The note is synced after the record and before the acknowledgement. The same five runs now all name the damage. To write each record twice would keep one sync, but it doubles the bytes,
and both copies lie at the end of one file, so whatever cuts or zeroes that end takes both.

**Test.** `no_write_is_confirmed_before_the_note_of_its_end_is_synced` in `crates/replica/tests/folder.rs`.

**Cost.** Each commit waits for two syncs in a row, so on a disk whose syncs take milliseconds it takes twice as long, and a disk counts as [behind](useless-replica-looked-well.md) if one takes 1.25 s.
On a fast virtual disk, on 4 cores of a busy machine, with one or two runs each:

| | before | after |
|---|---|---|
| `replicate`: propose to apply, 200 B; 16 KiB | 0.56 ms; 0.57 ms | 0.75 ms; 0.87 ms |
| `replicate`: entries of 64 KiB; 1 MiB | 285; 363 MB/s | 212; 322 MB/s |
| `allback bench chain`, whose hops are loans | 0.09 to 0.12 ms a hop | 0.11 to 0.13 |

A slow disk [does not pay this](../one-sync.md), unless it has the bank's only seat.
