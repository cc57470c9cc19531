# Old sticky keys stalled a leader at each join

**Found** by a model that pushed each dimension on real processes. One join took 260 to 450 ms, with 65,536 seats and 250 workers.

**Cause.** Each seat whose worker had gone tried every worker for an heir, and one that found none stayed for the next join.

**Fix.** Heirs are found once for each class, and seats without one are dropped.

**Test.** `no_later_join_looks_at_seats_that_have_found_no_heir`.
