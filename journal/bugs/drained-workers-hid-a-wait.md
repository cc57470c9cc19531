# Jobs waited beside drained workers, and `status` named no wait

**Found by** a model that tested the operator's tools.

**Cause.** A drained worker that has the only copies joins again to keep them in reach. It named its task types as before, and so counted as a worker for them.

**Fix.** With notice it joins without any, as a worker that only keeps tables does. The wait shows once `--drain-timeout` has passed.

**Test.** `tasks_are_said_to_wait_for_a_worker_if_all_stay_only_for_their_tables`.
