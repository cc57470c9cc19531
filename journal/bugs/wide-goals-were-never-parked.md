# Wide goals ran though nobody wanted them

**Found by** a model that ran a first user's searches. All 100 alternatives of a decided OR ran.

**Cause.** A task's slots are kept in its history, and any history passed for an earlier run.

**Fix.** A history says whether it was made only for the slots. The flag is set for a new task, and not for one that has run, so a stored goal that has taken a checkpoint never passes for new.

**Tests.** `queued_goals_of_several_slots_are_parked_too`, and `a_wide_task_that_has_taken_a_checkpoint_does_not_pass_for_untried`.
