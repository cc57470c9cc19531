# A waiting spare lost its bank

**What happened.** Two of three replicas were replaced by spares, and then the leader died. A third spare vanished from `status`, and never took the seat. A tester of the operator's tools found it.

**The cause.** A spare has no log. It kept links only to its `--peers`, to its callers and to their present leader.

**The fix.** A leader names the seats in what it says of itself, and every replica keeps links to those that it last heard of. A spare that restarts still needs a live one among its `--peers`.

**The test.** `a_spare_keeps_its_bank_when_all_whom_it_was_told_of_have_been_replaced`.

**What it cost.** A few addresses in each answer of a leader to a hello.
