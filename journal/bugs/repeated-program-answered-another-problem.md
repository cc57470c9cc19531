# A repeated program answered another problem

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** Two folders had one `prover.py` and different `problem.txt`. The second `submit` under the same name gave the first one's answer.

**Cause.** Only code counted toward the digest, so that a log could grow beside it.

**Fix.** The folder and all that travels count. Files that end like logs or notebooks stay behind, so a task can read nothing that does not count. A job from before the upgrade is not found by a repeat. A whole folder keeps the digest that it had.
A shipped task still counts only its code, its `data` and its folder, as the manual says: scripts write their results beside themselves, and are run again.

**Test.** `test_a_repeat_needs_the_same_folder_and_files_but_a_log_may_grow`, `a_files_digest_has_all_that_its_tasks_can_read` and `a_folder_has_the_digest_that_it_had_at_the_top_of_its_copy`.
