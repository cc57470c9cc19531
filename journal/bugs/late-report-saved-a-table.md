# A late report of copies saved a table that had lost one

**Found by** a model that read the fix for [a paused home](paused-home-confirmed-a-lost-copy.md). A tester of that fix named the two smaller holes below.

**How it showed.** In a story of the catalog: a putter reports three copies, one disk comes back from an old image before home reads that, and home calls the table saved. With two domains, the other's loss then takes it.

**Cause.** Home checked that the disks were live, and took the putter's word for what was on them. That word had no date.

| option | |
|---|---|
| The report echoes a time of home's, and an old one is refused | No put would end on a link that is slower than the limit. And a disk can restart within any limit. |
| The report names the process that took each copy | It catches a restart, but not a copy that a live disk has set aside, nor a list of disks that is as late as the report. |
| The putter looks again after a late answer | An escrow is firm by then. |
| **Home asks the disks itself** | Chosen. |

Once a report passes the test for "saved", home sends each disk's worker an [inquiry](../../crates/catalog/src/inquiries.rs). An answer counts only for that inquiry and that worker, and the test is made again when the last has come.
So the evidence is younger than the report, however old that is, and it comes the way that word of the disk's death would. No answer is ever too late.

A worker that home itself chose under 0.9 s ago, and that still has the disk, is not asked. Home would notice no silence that short either. So most small puts cost no more than before.

**Two more of the kind.**

- Any copy that came on record counted as just written, so a worker could leave on its strength unread. Now only a put's first copies do, and a repair's if this leader ordered it to the worker that still has the disk.
- A disk that had said "I have it" could delete that copy as surplus a moment later. It now keeps it as it does one that it has just taken.

**Cost.** A put of over 0.9 s takes one more round trip, from home to its disks, and six small messages. If one of those is at a bank that has just gone down, it waits until that counts as away, about 3 s. Two messages are new.

**What cannot be had.** A copy can always go just after the last word of it has been sent, and any message can be slow, even home's answer to the putter. That is a second fault before the repair of the first, as it would be a moment after the put.
The disks of a bank that is away are out of home's reach. For those it still goes by the putter, who [asks them](slow-put-threw-its-copies-away.md) every 2 s.

**Tests.** `a_late_report_saves_no_table_whose_copy_has_gone_from_a_live_disk` and the three after it in the catalog, and the store's `a_copy_that_a_disk_has_just_vouched_for_is_not_deleted_as_surplus`.
