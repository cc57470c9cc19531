# A caught panic in a scope swallowed other jobs' tasks

**Found by** a review of f82361c.

A task caught a panic that unwound through `cx.scope`. Another job on that worker was then `done` with half of its results.

**Cause.** While a scope is filled, its continuation claims 2³² − 1 members, and only a return put that right. The bank took the next so many children
in the commit for members, whatever their job.

**Fix.** A panic undoes the scope as an error does. And a bank ends all scopes that it is opening at the first child of another job, whatever the worker said.
It does not fence that worker, since the task's next run would do the same.

**Tests.** `odd_uses::a_caught_panic_undoes_its_call_and_nothing_else`, and the story `a_scope_that_claims_too_many_members_takes_none_of_another_job`.

**Cost.** A snapshot holds the job of the scopes that are being opened.
