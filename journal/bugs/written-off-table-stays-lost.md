# A table that was written off stayed so after its copies were back

**Found by** a tester of the operator's tools.

**How it showed.** Any later restart of its workers failed its readers with "is lost", though it had three sound copies. So did a table that got an id which had been written off by mistake.

**Cause.** Nothing took a table off its home's list, and each change of membership put all of them on it again.

**Fix.** Tables are treated like disks. A write-off has its version and is applied once, and two audits that list the table, 3 s apart, end it. So does opening or first saving it. A retiring bank hands over which have come back.

**Test.** `a_table_of_which_a_copy_has_come_back_is_waited_for_until_it_is_written_off_again` and `a_table_that_has_come_back_stays_so_through_later_decisions_and_a_hand_over`.

**Cost.** The membership has a new field, and a hand-over a new message.
