# A new bank that the workers could not reach took them all away

**Found by** a tester of the operator's tools.

**How it showed.** With a firewall between the workers and a new bank, 6 workers became 1 within 21 s, and every job that saved a table hung.

**Cause.** Only the referral of a relocation was bounded. The worker then dialled its new bank for ever, which still had the fewest, so the next were sent after it.

**Fix.** A worker takes a post that it is free to refuse only once that bank has answered it. Otherwise it goes back, and stays for longer each time. One that has no bank to go back to joins the first after 10 s.

**Test.** `a_bank_that_no_worker_can_reach_takes_none_away`.

**Cost.** One more round trip as a worker starts or moves. Each vain try takes a worker away for 2 s, and only its log says why.

## A worker whose `--bank` was retired

**Found by** a tester who read the fix. Such a worker is referred like one without `--bank`, but it still dialled a bank that it could not reach for ever, since it had named one.

**Fix.** Only the very bank that it has named is waited for without end.

**Test.** `a_worker_whose_own_bank_is_retired_is_not_lost_to_one_that_it_cannot_reach`.

**Cost.** One more round trip as such a worker joins.
