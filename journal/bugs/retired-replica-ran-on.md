# A replica that was down as its bank was retired ran for ever

**What happened.** Restarted, it never exited with 7, and asked for the other replicas or for `disk-gone`. So did a spare. A tester of the operator's tools found it.

**The cause.** A follower learned of the removal only from its leader, which had exited.

**The fix.** A replica of any bank but the first that has been without a leader for 3 s asks the first bank, and exits if its own is out. A write-off is learned in the same way.

**The test.** `a_spare_and_a_replica_that_was_down_learn_that_their_bank_is_retired`.

**What it cost.** Each such replica, and so each spare, connects to the first bank and asks one question every 3 s.

**What the fix broke.** A tester of the fix restored a backup from before a retirement, while the old first bank still ran. A restored replica that waited for the others asked that one, and exited as retired:
its state was empty, or had the old cluster's id. A replica now notes its cluster in the file `cluster`, which a restore moves on, and names that when it asks.
The test is `a_restored_replica_is_not_retired_by_a_first_bank_that_outlived_the_backup`.

A replica that has never had data knows no cluster, and still believed any first bank that its `--join` led to, as the same tester found. The first bank now says where a removed bank has ever had replicas,
and such a one exits only if it or one of its `--peers` is among those. The same test has that spare too. Its other spare, which shows that the old first bank has answered, had relied on this bug: it now names two of its bank's real seats.
