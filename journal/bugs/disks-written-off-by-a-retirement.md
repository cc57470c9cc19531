# After a retirement, disks that had long been back counted as written off

**Found by** a tester of the operator's tools.

**How it showed.** Three disks had been written off, and were back. Their tables' home was retired, their workers were restarted a few seconds later, and a job failed with "table 1.16 is lost".

**Cause.** A bank [learns that a disk is back](written-off-for-good.md) only from its own tables there. The first bank had none, and took the records over without what their home knew.

**Fix.** Before its accounts, a retiring bank sends which disks it has seen come back, and after which write-off. The first bank believes that unless a disk has been written off again since.

**Test.** `a_retiring_bank_hands_over_which_disks_it_has_seen_come_back`, in the bank.

**Cost.** One more message between banks.
