# A repair tried only full disks

**Found by** a model that tested copies, repair and leaving on real processes.

**How it showed.** A zone had 24 full disks at a table's home, and an empty one at another bank. The table was still short after a minute.

**Cause.** Home draws its own bank's disks while any is not shunned. A refusal shunned a disk for 5 s, and the next try came after 0.5 s, so more than ten were never all shunned. A source did not say why a copy had failed.

**Fix.** The source says that the disk was full. Home [remembers](../../crates/catalog/src/refusals.rs) the size that each disk has refused, for all its tables, and tries another at the next timeout. Only once none is left does it go back to those, at the old pace.

**Cost.** For up to two minutes, repairs pass over a disk that has room again, if others have room too. One table tries at most 20 disks a second.

**Test.** `a_repair_gets_past_any_number_of_full_disks_to_one_with_room_at_another_bank`, with 298.
