# A script's `find` passed over a large folder

**Found by** a model that tested the clients with ordinary programs, and no fault.

**How it showed.** A shell script had `find ../benchmarks`, and its job was `done` with 0 of 2,500 problems.

**Cause.** That folder was too large for the outline, and so a link. Only the words of Python's commands were searched for such paths.

**Fix.** The outline goes into [each folder that a job mentions](../mentioned-folders.md), so the task fails and names it. That costs a pass over the small text files at `submit`, and the placeholders of those folders.
It also lets a prover [do without its whole project](program-found-nothing-above-its-folder.md).

**Test.** `a_folder_that_a_program_mentions_is_no_link`, `find_does_not_pass_over_a_large_folder_that_the_first_task_is_given` and `a_prover_does_not_pay_for_a_huge_project_unless_it_names_that_part`.
