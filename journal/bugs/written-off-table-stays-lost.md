# A table that was written off stayed so after its copies were back

**Found by** a tester of the operator's tools.

**How it showed.** Any later restart of its workers failed its readers with "is lost", though it had three sound copies. So did a table that got an id which had been written off by mistake.

**Cause.** Nothing took a table off its home's list, and each change of membership put all of them on it again.

**Fix.** Tables are treated like disks. A write-off has its version and is applied once, and two audits that list the table, 3 s apart, end it. So does opening or first saving it. A retiring bank hands over which have come back.

**Test.** `a_table_of_which_a_copy_has_come_back_is_waited_for_until_it_is_written_off_again` and `a_table_that_has_come_back_stays_so_through_later_decisions_and_a_hand_over`.

**Cost.** The membership has a new field, and a hand-over a new message.

## A damaged copy then undid the write-off

**Found by** a tester of that fix. After the write-off of a table whose copies were all damaged, a restart of one of its workers had readers wait for ever again.

**Cause.** What is set aside was only in memory, so the next audit listed the damaged file as a copy.

**Fix.** A worker that finds wrong bytes leaves an empty file `damaged-TABLE` in its folder, and begins with such a copy set aside. It is tried again as before, and counts once all of it has proved sound.
At first no error of the disk was noted, and a tester of the fix had `EIO` noted too, for a bad sector. Other errors are not, since a restart after their repair must bring every copy back at once.
A disk that cannot make that file takes no note, so its copy could [still end a write-off](unread-copy-ended-a-write-off.md).

**Tests.** `a_damaged_copy_stays_aside_through_a_restart_until_it_proves_sound` and `a_bad_sector_keeps_a_copy_aside…`.

**Cost.** A copy that was replaced just before a crash may be checked once more before it is served, and one that gave `EIO` is. Older releases ignore the new files.
