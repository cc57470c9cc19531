# Workers left on the strength of a disk that hung, or had only just failed

**Found by** a model that tested [an earlier fix](released-on-a-dead-disk.md), and by reading.

**How it showed.** Two of three workers exited with 0, and had the last copies that could be read. The third one's disk had begun to fail, and the bank had just elected a leader.
By the code, they did so too for 15 s after a disk had begun to hang on writes, and on the strength of a disk that only its worker's former bank still listed. So did `drain --wait`.

**Cause.** A disk counted unless bad news of it had reached the table's home. Two fixes had only made that news quicker.

**Fix.** Home asks each disk that it relies on to read the start of one of those copies, past the kernel's cache, and to check its hash. A release needs answers to questions that this leader asked after the leaver's round began.
`drain --wait` needs answers [that came in the last 2 s](drain-never-ended-beside-a-slow-disk.md).

| Option | |
|---|---|
| A new leader distrusts every disk until its worker reports. | Leaves the second between two probes, and disks that hang. |
| A disk on which a call takes 2 s is unsound. | A slow leaver would be no source, just when it has the last copies. |
| Every copy is read. | Each round would take as long as the hand-over. |
| The disk writes and syncs a file. | A disk that is full or read-only still serves its copies. |
| **One read for each disk and round.** | It shows that the disk works, not that each copy on it is sound. The scrub sees to that. |

**Cost.** Each round takes one more tick of 50 ms, and `drain --wait` one more question. The messages have changed.

**Tests.** `a_release_rests_on_samples_that_this_leader_has_asked_for_in_this_round`, `an_operator_hears_that_a_disk_is_needless_only_while_the_others_read_samples` and `a_copy_that_has_gone_unnoticed_is_found_out_before_another_disk_is_needless`.
