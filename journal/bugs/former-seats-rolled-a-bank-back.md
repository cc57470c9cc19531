# Former seats and one old disk rolled a bank back

**What happened.** Of seats A, B and C, A died and was replaced. C handed its seat over, was told that its folder was not needed, and came back empty. After a power loss B had an old disk. A, B and C elected a leader, which knew no job since A's death, and confirmed another under the same name. A model that tested the banks found it.

**The cause.** A roll call goes by the seats in its caller's log, and took any process at such an address for the seat. C's log would have said that the seats had moved.

**The fix.** [An empty folder answers for no seat](../empty-folders.md) until its disk is declared gone. Reading and the new model found two more ways for a wiped folder to get an old log. It could be sent the start of the log, and now gets a snapshot. It could copy the founding entry from one old disk, and now does so only if no seat has ever voted.

**The tests.** `former_seats_and_one_old_disk_elect_nobody` and the two after it, and `models/tests/moved_seats.rs`.

**What it cost.** A bank that has no leader and an empty folder at a seat needs `disk-gone`, where it went on by itself. A leader takes a snapshot for each empty replica, however short its log is.
