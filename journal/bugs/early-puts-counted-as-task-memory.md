# A task was blamed for tables that waited for their saves

**Found by** a model that tested early puts on real processes, with links of 1 Gbit/s and no fault.

**How it showed.** Under `--task-memory 200MiB`, a task put ten tables of 40 MB in turn and never had two in hand. Its job failed at the first try, five times of five.
With `on_failure` or `limit` the job was `done` without the task's work, which is a wrong answer.

**Cause.** An early put keeps the task's buffer until the save ends. The watch took only the cache's copies off what the process has, so it laid those buffers to the run.
The first run of a new process is judged at once, so the task never got a run whose puts wait.

**Fix.** Two things, since the first is a measurement and no verdict should rest on one alone.

- The bytes of every unsaved table count as tables, like the cache's. So a worker is no longer restarted in the middle of its saves either.
- An early put makes its process a used one. An allocator may keep what a save has freed, and nothing can tell that from a task's memory. A run that then passes the limit shows nothing of its task,
  which is judged by its next run, in a new process and with puts that wait.

**Cost.** A task that puts early and really is too large takes one more try, and its worker one more restart.

**Tests.** `tables_that_wait_for_their_saves_are_no_part_of_a_tasks_memory` in `end_to_end/early_puts.rs`, and `a_run_that_has_put_early_cannot_outgrow_its_worker` in `worker/src/worker/tables.rs`.
