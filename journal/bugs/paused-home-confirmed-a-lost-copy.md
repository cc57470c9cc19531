# A paused home confirmed a copy whose disk had gone

**Found by** a model that tried to break [the one test for "saved"](../saved.md). bb87b84a had it too.

**How it showed.** A bank of one replica was paused as a put's last copy ended, and the only lasting machine was lost meanwhile. In 2 runs of 7 the put returned with all its copies in the spot domain, and the table went with that.

**Cause.** The put's report waited on its link, and the disk's hang-up on another. A leader that wakes up reads its links in any order, and learns of hang-ups once a tick. So it judged a report of seconds ago by the disks of that time.

| option | |
|---|---|
| Have the report echo a time of its home's | It covers a slow network too, but takes a round trip or another field in every answer. |
| Have the putter look again after a late answer | That mends a client's put, but an escrow has become firm by then. |
| **A leader takes no such report for 0.5 s after a pause of 1 s** | Chosen. The putter asks its disks again every 2 s, and repeats what it finds. Dropping a message is always safe here. |

**Cost.** After such a pause a put may end up to a second later, and a repair is ordered again.

A report that the network has held up is [another bug](late-report-saved-a-table.md).

**Test.** `a_leader_that_wakes_up_takes_no_word_of_copies_that_has_waited_for_it`. A scene on real processes showed the bug in 1 run of 3 before, and in none of 5 now.
