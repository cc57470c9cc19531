# A test put its table before the bank knew of the third disk

**Found by** CI.

**How it showed.** `a_put_of_more_than_the_disks_have_been_seen_to_take_waits_for_its_save` found two copies, not three, when the put had returned. The third came 140 ms later.

**Cause,** from the files' times and the code. The put began within 35 ms of the workers' start. A leader reads its list of disks once a tick, so it offered only two. A put whose table cannot be saved for now [does not wait](../../docs/tables.md), and is saved at its next try. The test had assumed three.

**Fix.** The test first has its client put a byte, which returns only once all three disks have it. It still demands all three copies of the task's table.

**Cost.** None.

## Its neighbour stopped the bank too soon

`a_task_puts_follows_and_reads_while_its_bank_and_the_other_disks_stand_still` stopped the bank 35 ms after the workers' start, and its task's put then waited. Most likely its worker had yet to get its ids or its first news of the fleet:
the test went by the bank's count of commits. It now also waits until every worker has deleted its copy of a client's table, and so has heard from the bank since. What it demands is unchanged.
