# A task that its prover's own limit killed was tried for ever

**Found by** a model that tested [the fix for wrapped provers](kill-behind-a-shell-cost-a-try.md). Under `ulimit -t 1`, a hard task ran 17 times in 40 s without a verdict.

**Cause.** The kernel enforces that limit by SIGKILL, and every SIGKILL passed for an outsider's. So did that of a script's own `timeout`.

**Fix.** Before it reaps a prover, the worker compares its CPU time with its hard limit. A kill past the limit is the task's error.
Nothing shows who has sent any other signal. If a wrapper, which may have, passes it on as an exit code, the excuses end after 16. At first they did for any prover with a child, and a tester failed a job so by 41 kills. The task then still has its tries, and their span.

| what lost | why |
|---|---|
| Charge every exit code, as before | Three kills from outside failed a job. |
| Bound the excuses of every prover | An outsider's SIGKILL must never fail a job, and a prover without a wrapper has nobody inside to send one. |
| Charge kills that come after equal times | An operator's script can be as regular. |

Kills for memory do not loop: from the second on the task runs alone, and is charged.

**Cost.** After 16 excused runs of one task, an outsider's kill behind a wrapper costs a try. So does any kill of a script whose solvers have together had four fifths of its `ulimit -t`.

**Test.** `a_task_that_its_provers_own_limit_always_kills_is_given_up`.
