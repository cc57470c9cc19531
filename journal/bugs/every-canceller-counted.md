# A goal kept the results of every tiny task that cancelled it

**Found by** a model that tested the Rust client.

**Showed as** five proofs where one is promised, for 225 of 300 goals, with no fault.

**Cause.** Tiny tasks run in a burst, which the state sees as one run. The burst went on after a task had cancelled, so the results of the later ones passed for the first's own.

**Fix.** A cancel ends the burst.

**Cost.** One visit to the worker's state for each task that cancels.

**Test.** `of_several_tiny_tasks_that_cancel_a_goal_only_one_has_its_results_kept` in `crates/cli/tests/end_to_end/void_effects.rs`.
