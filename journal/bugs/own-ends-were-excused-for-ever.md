# A task's own end was excused for ever

**Found by** models that tried each way in which a task can end its process.

| how it showed | cause | fix |
|---|---|---|
| A Rust task that always calls C's `_exit` was tried for ever. | That runs no handler, so the bank saw only a lost worker, which must blame nobody. | The crate defines `_exit` and `_Exit`, which take the place of the C library's and report first. `quick_exit` has a handler. |
| So was one whose prover `timeout -s KILL` always kills. | `timeout` kills its whole group, itself too, which looked like a SIGKILL from outside. | A wrapper that dies together with its children counts as one that passes a signal on: it is excused 16 times. |

**What it costs.** Somebody who kills such a prover's whole group over 16 times in one task has the task charged. A statically linked worker, and a system call of the task's own, still report nothing.

**Test.** `each_way_of_crashing_fails_its_job_by_name_after_four_to_six_crashes` and `a_wrapper_that_dies_with_its_children_may_have_killed_itself`.
