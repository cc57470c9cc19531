# After a checkpoint, a continuation took its cancelled scope for finished

**Found by** a model that tested the Python API.

**Showed as** a proof of a false goal, after a drain. The continuation took checkpoints, and asked `scope_was_cancelled` only at its end.

**Cause.** How a scope closed is part of the continuation's payload, and the task that a checkpoint names is a plain one. So are those that `limit` and `on_failure` name.

**Fix.** Each of the three is wrapped as a continuation, with the same closing and one empty result. No real result is empty, so `results` still fails there, and no stored format changes.
To have the question fail outside a continuation would have been shorter, but a sound job would then fail at a drain.

**Cost.** About ten bytes, and only after a scope that did not simply finish.

**Test.** `what_takes_a_continuations_place_is_told_how_its_scope_ended` in `crates/cli/tests/end_to_end/checkpoints.rs`.
