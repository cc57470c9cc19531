# A replica that was down as its bank was retired ran for ever

**What happened.** Restarted, it never exited with 7, and asked for the other replicas or for `disk-gone`. So did a spare. A tester of the operator's tools found it.

**The cause.** A follower learned of the removal only from its leader, which had exited.

**The fix.** A replica of any bank but the first that has been without a leader for 3 s asks the first bank, and exits if its own is out. A write-off is learned in the same way.

**The test.** `a_spare_and_a_replica_that_was_down_learn_that_their_bank_is_retired`.

**What it cost.** Each such replica, and so each spare, connects to the first bank and asks one question every 3 s.
