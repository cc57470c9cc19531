# A replica that was down as its bank was retired ran for ever

**What happened.** Restarted, it never exited with 7, and asked for the other replicas or for `disk-gone`. So did a spare. A tester of the operator's tools found it.

**The cause.** A follower learned of the removal only from its leader, which had exited.

**The fix.** A replica of any bank but the first that has been without a leader for 3 s asks the first bank, and exits if its own is out. A write-off is learned in the same way.

**The test.** `a_spare_and_a_replica_that_was_down_learn_that_their_bank_is_retired`.

**What it cost.** Each such replica, and so each spare, connects to the first bank and asks one question every 3 s.

**What the fix broke.** A tester of the fix restored a backup from before a retirement, while the old first bank still ran. A restored replica that waited for the others asked that one, and exited as retired:
its state was empty, or had the old cluster's id. A replica now notes its cluster in the file `cluster`, which a restore moves on, and names that when it asks.
The test is `a_restored_replica_is_not_retired_by_a_first_bank_that_outlived_the_backup`.

**What is left.** A replica that has never had data knows no cluster, and [believes any first bank](../../known/banks/spare_beside_another_cluster.sh) that its `--join` leads to.
