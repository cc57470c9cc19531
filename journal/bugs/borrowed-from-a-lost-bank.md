# A borrowed table was freed when the bank with all its credit was written off

**What happened.** A task put a table, and lent a child with a reference to it to a worker of another bank. Its own bank, the table's
home, was then written off. A borrower holds no share, so the count found no trace of the table. The first bank took it for closed, and
told the live borrower that it was freed, which breaks P3.

**What found it.** Reading the code of loans against that of the count. 3,000 seeds with removals had passed. A story then failed at once.

**The fix.** At a write-off the first bank opens one more account, and holds its share back until every worker has cleared the loans of
that time. Until it closes, every table of the lost bank is called lost, and none freed.

**That was not enough.** A borrower that kept its reference asked for a share, was refused, and cleared the epoch all the same. The simulator
found that in 4 of 3,000 seeds once it had relays. The first bank now opens the account anew for such a borrower.
