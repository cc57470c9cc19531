# `write-off bank` took a bank that was at work

**How it showed.** A bank with syncs of 0.5 s, or one that only the operator's machine could not reach, was written off when its number was given. Its job failed, and its tables were lost.

**Found by** a tester of the operator's tools.

**Cause.** The only guard was whether the bank answered the command itself within 1.5 s.

**Fix.** The command also asks the first bank, and refuses a bank that trades with that.

**Test.** `the_first_bank_says_with_whom_it_trades`, in `caller_stories.rs`, covers the question. `slow_links::a_bank_that_only_the_operator_cannot_reach_is_not_written_off` covers the command.

**Cost.** One more query. A bank whose disks hang can be written off only once its leader has stepped down, after 10 s.
