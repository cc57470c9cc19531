# A bank that was rolled back could return the same credit twice

**What happened.** This is beyond the failure model, where P7 still forbids a wrong `done`. Every replica of a bank was
put back on an old disk, and for some seconds nobody who remembered could reach it. It ran its tasks again and sealed new
batches under numbers that it had used before. Banks compared only counts, and by then it had caught up on all of them.
So the other bank took its later batches for news, and credit came back twice. In the runs seen, the innocent bank's
ledger panicked; had the sum fitted, an account would have closed early.

**What found it.** Reading the check for amnesia suggested it. The simulator did not show it in 866 rollbacks, because a
witness always spoke up first. Once it also killed the witnesses and cut the bank off, 4 of 1,804 did.

**The fix.** Each lane keeps a running CRC-32 of its batches. The receiver shows its own in every hello and
acknowledgement, and a sender that does not recognise it halts before it sends or takes a batch on that link.

**What remained.** Only a bank that took the lost batches is a witness, so credit from the lost history could still come back by way of a
third bank. We wrote that no run had shown this. [One then did.](third-bank.md)

**Regression test.** `a_bank_that_lived_a_second_history_halts_before_its_credit_counts_twice` in `sim/tests/stories.rs`.
