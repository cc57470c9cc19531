# A healthy worker was shunned for a loan that it had passed on

**Found by** `allback-sim --hostile --seed 5003296` at f82361c: "loans were taken back though nothing was wrong".

A busy borrower passed a loan on to a worker that had just left, to be rid of a run that did not return. The owner knew only of the first borrower, which passed each reminder on to nobody. So the task waited a
whole second, was counted as `silent`, and the owner lent the healthy worker nothing for 2 s. The checker was right.

**Fix:** a worker that is reminded of a loan which it has passed on, to one that no longer takes tasks, says so. The owner takes the task back at once, and counts it as `gone`.

**Test:** `a_worker_is_not_blamed_for_one_that_it_passed_the_loan_to_and_that_has_gone` in the worker's `lender.rs`.

**Cost:** one more kind of datagram.
