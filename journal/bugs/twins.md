# Two workers with copies of one data folder fenced each other for ever

A bank took every hello with a known disk id for a restart, and fenced the identity that had it. That one joined again and fenced the
newcomer, 200 times a second, and a task that was on either never finished. At two banks they fenced nobody, but a put could be placed on
both, count two copies, and have the catalog record one.

- **Found by** an outside check that copied a worker's folder.
- **Fix:** the leader holds such a hello while the old identity seems alive, and turns it away if that lasts. A dead process has closed its
  link, so a restart waits for nothing. Other banks' rosters count too. A placement never names one disk id twice.
- **Not chosen:** letting the newest process win, which needs no timing. But then starting a stale copy fences a healthy worker, and
  replaces a current disk with an old one. Nor a new disk id for the copy: the bank cannot tell which of the two is the copy.
- **Also found,** by reading: a worker that was fenced before it had been welcomed waited for ever for its own id, in order to log it.
- **Regression tests:** `crates/cli/tests/end_to_end/duplicate_disks.rs`, and `two_workers_with_copies_of_one_folder_are_one_place_for_a_table`.

One seed in 60,000 then found a restarted worker taken for a twin, until its old identity was fenced. The leader had stood still for 1.4 s, which counted toward the
newcomer's wait but not toward the holder's silence. Now it counts toward neither. The test is `the_time_that_a_leader_stands_still_does_not_make_a_twin`.
