# Workers left on the strength of a disk whose sampled copy had just been repaired

**Found by** a model that tested [the samples](released-on-a-hung-disk.md).

**How it showed.** All copies on one of three disks were cut to nothing. The other two workers got notice, and exited with 0 while they had the only sound copies of most tables.

**Cause.** The first sample failed, so that one copy was made anew. The next sample read the new copy, and stood for all the others. An answer could also overtake the news of a damaged copy.

**Fix.** A disk that has found any copy damaged [samples all the others](../../crates/store/src/samples.rs) before it answers again. An answer lists the copies that are set aside, and counts only once those are off their records.

| Option | |
|---|---|
| Sample a copy at random. | With each repair, a pass gets likelier. |
| Distrust that disk for good. | One bad sector would block every drain. |
| Review it as soon as a copy fails. | An error that lasts a second would set all copies aside, though nobody is leaving. |
| **Review it when a sample is wanted.** | Chosen. |

**Cost.** The first release after a damaged copy waits for one short read of each copy on that disk. The message has changed.
Damage that neither a sample, a read nor the scrub has met [still went unnoticed](released-on-unread-damage.md).

**Tests.** `a_disk_that_has_failed_a_sample_is_not_trusted_for_having_that_copy_replaced` and `a_release_rests_on_samples_that_this_leader_has_asked_for_in_this_round`.
