# Two bugs that are a program's own

Both were listed as wrong answers of allback. A bug becomes a rule for users only if a control shows the same result without allback, and a sound program would give allback the very same inputs.
`python/tests/test_own_bugs.py` has each control, and shows that each rule cures its bug.

| bug | without allback | the sound program that looks the same | the rule |
|---|---|---|---|
| A signal stops a task's solver, and the task takes its silence for "no proof". | The same function returns "no proof". | One that stops its own solver with that signal at a time limit. Only a child's parent learns how it ended. | Check how a solver has ended. |
| A prover's timer says `done` with the number of a later task. | Driven through a plain pipe, the prover ends that task without its proof. | One that finds no proof. Their lines are equal up to that `done`. | Each timer keeps its own task's number. |
