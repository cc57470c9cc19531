# A variable that differs at each import fails though it was replaced

**Found by** a model that tested the Python client. **It is open,** and no fix was tried.

**How it shows.** A module has `SEED = time.time_ns()`, its main block sets `SEED = 3`, and a task that reads it fails. The error's cure would give it the time.

**Cause.** `_sending.py` poisons each variable whose imports differ, also one that was replaced and sent. A fix must also have that value tell a repeated `submit` from another job.

**Test.** `known/programs/overridden_default_is_poisoned.sh`.
