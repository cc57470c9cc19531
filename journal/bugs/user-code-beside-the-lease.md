# Showing a task's arguments or error stopped its worker

**Found by** a review of f82361c.

A worker was fenced at every run of a task whose argument takes 3 s to decode, or with 250 arguments of 1 MB, and crashed on a deep one. And an error whose `Display` panics left its run running for ever.

**Cause.** To name long runs, the reporter decoded their arguments on the thread that keeps the lease, which has a smaller stack than a task's. An error was put into words outside the guard against panics.

**Fix.** Arguments are decoded on a thread of their own, one report at a time, and only their start is written as JSON. An error is shown and dropped inside a guard.

**Tests.** `odd_uses::the_arguments_of_a_long_run_are_decoded_on_a_thread_of_their_own`, and `an_error_that_panics_when_it_is_shown_fails_its_job`.

**Cost.** A thread for each report that names a long run. While arguments are slow to decode, reports of where the time goes come later.
