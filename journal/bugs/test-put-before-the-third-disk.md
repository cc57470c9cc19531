# A test put its table before the bank knew of the third disk

**Found by** CI.

**How it showed.** `a_put_of_more_than_the_disks_have_been_seen_to_take_waits_for_its_save` found two copies, not three, when the put had returned. The third came 140 ms later.

**Cause,** from the files' times and the code. The put began within 35 ms of the workers' start. A leader reads its list of disks once a tick, so it offered only two. A put whose table cannot be saved for now [does not wait](../../docs/tables.md), and is saved at its next try. The test had assumed three.

**Fix.** The test first has its client put a byte, which returns only once all three disks have it. It still demands all three copies of the task's table.

**Cost.** None.
