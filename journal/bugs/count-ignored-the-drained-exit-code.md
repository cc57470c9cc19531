# `worker --count` ignored `--drained-exit-code`

**Found by** a model that tested the operator's tools.

**Cause.** The supervisor always ended with 0. It also passed the flag on to its workers, so with any code but 7 it restarted them after their drain.

**Fix.** Its workers always get 7, and it ends with the user's code once all are drained.

**Test.** `several_workers_of_one_command_end_with_the_code_for_a_drain`.
