# Ctrl-C in a stream of results dropped one

**What happened.** With `ship=False`, a loop that went on after interrupts read 189 of a cancelled job's 200 results.

**What found it.** A model that tested the clients.

**The cause.** A result was checked after the stream had given it up.

**The fix.** It is held until it is returned.

**Regression tests.** `test_an_interrupt_while_a_result_is_checked_does_not_drop_it`.
