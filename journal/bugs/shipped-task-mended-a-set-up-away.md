# A shipped task mended a job's set-up away

**Found by** a model that tested the clients, with no fault.

**How it showed.** A `Program` with `depth=9` had its set-up in a module that it imports. After `job.retry(prover.solve)` it was `done` with the default depth.

**Cause.** The client refuses a set-up only in the task's own module, and a worker kept tasks only from a program that the command had shipped.

**Fix.** No task moves from a program whose set-up has arguments to one that cannot be given any.

**Test.** `a_task_whose_set_up_has_arguments_does_not_move_to_a_clients_program`.
