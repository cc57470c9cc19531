# After a caught alarm, a shipped task was given another table's bytes

**Found by** a review of f82361c.

**What happened.** A handler of SIGALRM raised during `cx.map(a)`, the task caught that, and `cx.map(b)` gave the bytes of `a`.

**The cause.** The first answer was left unread. Likewise an interrupted write left half a line or half a table.

**The fix.** Handlers run only in the main thread, so another thread writes each question whole, reads its answer, and hands that to whoever asked (`_line.py`).

**The test.** `test_a_caught_alarm_gives_no_call_the_answer_of_another`.

**What it cost.** Two switches of thread for each question, some tens of microseconds. A task that asks nothing has none.

That thread has since gone: [the calls are made in Rust](../jobs-process.md), which throws away the answer of one that was interrupted.
